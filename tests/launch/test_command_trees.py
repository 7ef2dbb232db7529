"""`treefold run` treats its command as a tree of processes."""

import contextlib
import fcntl
import functools
import os
import pty
import shlex
import signal
import subprocess
import sys
import termios
import time

import psutil
import pytest
from sites import TREEFOLD, wait_until
from users import PIPES, is_running

RUN = [*TREEFOLD, "run", "--workers=1", "--memory=1GB"]
# It takes SIGWINCH last, and then prints the other signals that it has had.
STEP = """
import operator, os, signal, sys, treefold

signal.pthread_sigmask(signal.SIG_BLOCK, awaited := {1, 2, 10, 12, 15, signal.SIGWINCH})
if "apart" in sys.argv:
    os.setpgrp()
if "calls" in sys.argv:
    treefold.map_reduce(abs, operator.add, range(4))
print(os.getpid(), flush=True)
while (number := signal.sigwait(awaited)) != signal.SIGWINCH:
    print(int(number), flush=True)
"""


@contextlib.contextmanager
def running_a_step(*arguments, script="{}; exit 7", **options):
    command = ["bash", "-c", script.format(shlex.join([sys.executable, "-c", STEP, *arguments]))]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    with subprocess.Popen([*RUN, *command], **PIPES | options, env=environment, start_new_session=True) as run:
        try:
            yield run, int(run.stdout.readline())
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(run.pid, signal.SIGKILL)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1])
@pytest.mark.parametrize("kill", [os.kill, os.killpg])
def test_a_signal_reaches_a_shells_step_once_and_run_waits_for_it(kill, number):
    with running_a_step("calls") as (run, step):
        kill(run.pid, number)
        assert run.stdout.readline() == f"{number:d}\n"
        run.send_signal(signal.SIGUSR2)  # This one comes after any second copy.
        assert run.stdout.readline() == f"{signal.SIGUSR2:d}\n"
        assert run.poll() is None
        os.kill(step, signal.SIGWINCH)
        assert run.wait() in (128 + number, 128 + signal.SIGUSR2)


@pytest.mark.parametrize(
    ("script", "kill"),
    [
        ("{} & trap 'sleep 0.1; kill $!; wait' TERM; trap : USR2; wait; wait", os.kill),
        ("trap : TERM; {}; exit 7", os.kill),
        ("{} & trap : EXIT; wait", os.kill),
        ("setsid {}; exit 7", os.killpg),
    ],
    ids=["passed on", "trapped", "trapped and dropped", "another group"],
)
def test_sigterm_reaches_a_step_once_whatever_its_shell_does(script, kill):
    with running_a_step("calls", script=script) as (run, step):
        kill(run.pid, signal.SIGTERM)
        assert run.stdout.readline() == "15\n"
        time.sleep(1)  # for a second copy, which must not come
        os.kill(step, signal.SIGWINCH)
        assert run.stdout.read() == ""


def test_a_signal_to_the_group_comes_once_although_run_is_late():
    with running_a_step("calls", script="exec {}") as (run, _):
        run.send_signal(signal.SIGSTOP)
        os.killpg(run.pid, signal.SIGUSR1)
        time.sleep(0.6)
        run.send_signal(signal.SIGCONT)
        assert run.stdout.readline() == f"{signal.SIGUSR1:d}\n"
        for _ in range(2):  # The first may overtake the late relay. The second comes after it, and any second copy.
            run.send_signal(signal.SIGUSR2)
            assert run.stdout.readline() == f"{signal.SIGUSR2:d}\n"
        run.send_signal(signal.SIGUSR1)
        assert run.stdout.readline() == f"{signal.SIGUSR1:d}\n"


def test_sigterm_reaches_a_foreground_step_if_run_itself_is_in_the_background():
    ignore_quit = functools.partial(signal.signal, signal.SIGQUIT, signal.SIG_IGN)
    with running_a_step(script="trap : TERM; {}; exit 7", preexec_fn=ignore_quit) as (run, _):
        run.terminate()
        assert run.stdout.readline() == "15\n"


def test_sigterm_ends_a_background_step_whose_shell_keeps_it():
    with subprocess.Popen([*RUN, "bash", "-c", "trap : TERM; sleep 600 & echo; wait; wait"], **PIPES) as run:
        run.stdout.readline()
        run.terminate()
        run.communicate()


def test_ctrl_c_reaches_a_step_in_a_group_of_its_own():
    keyboard, terminal = pty.openpty()
    options = {"stdin": terminal, "preexec_fn": lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0)}
    with open(keyboard, "wb", buffering=0) as keys, open(terminal), running_a_step("apart", **options) as (run, step):
        keys.write(b"\x03")
        assert run.stdout.readline() == "2\n"
        os.kill(step, signal.SIGWINCH)


def test_sigterm_leaves_a_script_its_own_nodes():
    script = (
        "import operator, signal, treefold\n"
        "signal.pthread_sigmask(signal.SIG_BLOCK, [15])\n"
        "with treefold.Cluster.local(workers=1, memory='1GB') as cluster:\n"
        "    print(flush=True)\n"
        "    signal.sigwait([15])\n"
        "    print(cluster.map_reduce(abs, operator.add, range(10), timeout=30))\n"
    )
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    with subprocess.Popen([*RUN, sys.executable, "-c", script], **PIPES, env=environment) as run:
        run.stdout.readline()
        run.terminate()
        assert run.communicate()[0] == "45\n"


def test_a_step_that_does_not_call_treefold_is_neither_warned_nor_waited_for():
    with running_a_step() as (run, step):
        run.send_signal(signal.SIGUSR1)
        assert run.wait() == 128 + signal.SIGUSR1
        os.kill(step, signal.SIGWINCH)
        assert run.stdout.read() == ""


def test_a_killed_run_takes_the_whole_tree_with_it():
    with running_a_step() as (run, step):
        pids = [child.pid for child in psutil.Process(run.pid).children(recursive=True)]
        run.kill()
        wait_until(lambda: not any(map(is_running, [step, *pids])))


@pytest.mark.parametrize("script", ["timeout 600 {}; true", "setsid {}; true"])
def test_sigkill_to_the_group_of_run_ends_steps_in_other_groups(script):
    with running_a_step(script=script) as (run, step):
        os.killpg(run.pid, signal.SIGKILL)
        wait_until(lambda: not is_running(step))


def test_a_script_may_clear_its_temporary_folder(tmp_path, monkeypatch):
    (scratch := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    clear = f"rm -rf {shlex.quote(str(scratch))}/*"
    with running_a_step("calls", script=f"{clear}; {{}}; exit 7") as (run, step):
        run.send_signal(signal.SIGUSR1)
        assert run.stdout.readline() == f"{signal.SIGUSR1:d}\n"
        os.kill(step, signal.SIGWINCH)
    call = shlex.join([sys.executable, "-c", "import treefold; treefold.map_reduce(abs, max, range(2))"])
    subprocess.run([*RUN, "--report", tmp_path / "r.json", "sh", "-c", f"{call}; {clear}; {call}; {clear}"], check=True)
    assert {each.name for each in tmp_path.glob("*.json")} == {"r.json", "r-2.json"}


def test_sigint_from_another_process_is_passed_on_in_a_terminals_foreground():
    keyboard, terminal = pty.openpty()
    with (
        open(keyboard, "wb"),
        open(terminal, "rb"),
        running_a_step(stdin=terminal, preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0)) as (run, _),
    ):
        run.send_signal(signal.SIGINT)
        assert run.stdout.readline() == "2\n"


def test_the_command_has_the_descriptors_that_run_was_given():
    assert subprocess.run(["bash", "-c", f"{shlex.join(RUN)} cat <(echo shots)"], **PIPES).stdout == "shots\n"


def test_ctrl_z_does_not_stop_a_run_that_no_shell_could_continue():
    """As under `ssh -t`. The kernel drops the signal only for a group with no parent in its session."""
    keyboard, terminal = pty.openpty()

    def take_the_terminal():
        signal.signal(signal.SIGTSTP, signal.SIG_DFL)
        fcntl.ioctl(0, termios.TIOCSCTTY, 0)

    command = [*RUN, "sh", "-c", "echo ready; read word; echo $word"]
    options = {"stdin": terminal, "stdout": subprocess.PIPE, "start_new_session": True}
    with subprocess.Popen(command, preexec_fn=take_the_terminal, **options) as run:
        try:
            assert run.stdout.readline() == b"ready\n"
            os.write(keyboard, b"\x1aon\n")
            assert run.communicate(timeout=60)[0] == b"on\n"
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(run.pid, signal.SIGKILL)
            os.close(keyboard)
            os.close(terminal)


def test_orphans_that_keep_ending_hold_back_no_signal():
    script = "for _ in 1 2 3 4; do while :; do (true &); sleep 0.002; done & done; echo; wait"
    with subprocess.Popen([*RUN, "bash", "-c", script], **PIPES) as run:
        try:
            run.stdout.readline()
            run.terminate()
            assert run.wait(60) == 128 + signal.SIGTERM
        finally:
            run.kill()
