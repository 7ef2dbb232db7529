"""What `treefold run` does for an unchanged script: its log, its reports, and a batch system's signals."""

import contextlib
import json
import secrets
import signal
import subprocess
import sys
import time

import psutil
import pytest

import treefold
from treefold._launch.local import LocalNodes

RUN = [sys.executable, "-m", "treefold", "run", "--nodes", "2", "--workers", "1", "--memory", "1GB"]
LONG_JOB = """
import operator, pathlib, signal, sys, time, treefold

def shot(item):
    pathlib.Path(f"begun {item}").touch()
    time.sleep(0.01 if pathlib.Path("hurry").exists() else 0.25)
    return item

if "handles" in sys.argv:
    signal.signal(signal.SIGUSR1, lambda *_: print("handled", flush=True))
folder = "saved" if "saves" in sys.argv else None
print(treefold.map_reduce(shot, operator.add, range(1000), checkpoint=folder, retries=0))
"""


def begun(folder):
    return {int(path.name.split()[1]) for path in folder.glob("begun *")}


@contextlib.contextmanager
def long_job(folder, *words, first=""):
    (folder / "job.py").write_text(first + LONG_JOB)
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([*RUN, "job.py", *words], cwd=folder, **pipes) as launcher:
        try:
            while len(begun(folder)) < 12:
                assert launcher.poll() is None
                time.sleep(0.05)
            yield launcher
        finally:
            launcher.kill()


def nodes_of(launcher):
    return [child for child in psutil.Process(launcher.pid).children() if "node" in child.cmdline()]


def signal_all(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def finish(launcher, folder):
    (folder / "hurry").touch()
    log = launcher.communicate(timeout=90)[0]
    assert launcher.returncode == 0 and "499500\n" in log, log
    return log


def test_the_log_has_progress_and_one_line_for_a_lost_node(tmp_path):
    with long_job(tmp_path) as launcher:
        nodes_of(launcher)[0].kill()
        lines = []
        while "shot: map, " not in "".join(lines):
            lines.append(launcher.stdout.readline())
            assert lines[-1]
        (tmp_path / "hurry").touch()
        log = "".join(lines) + launcher.stdout.read()
    assert log.count("treefold: lost node 127.0.0.1:") == 1 and "shot: done, 1,000 of 1,000 items" in log
    assert "\r" not in log and log.count("\n") < 12 and "499500\n" in log


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGTERM])
def test_a_signal_to_the_launcher_ends_the_script_once_all_that_had_begun_is_saved(tmp_path, number):
    with long_job(tmp_path, "saves") as launcher:
        before = begun(tmp_path)
        launcher.send_signal(number)
        log = launcher.communicate(timeout=90)[0]
    assert launcher.returncode == 128 + number and f"on {number.name}, the job saved all" in log
    assert before <= set(treefold.read_checkpoint(tmp_path / "saved").items)


AFTER_A_SAVING_CALL = """
import hashlib, operator, os, sys, treefold

if "submits" in sys.argv:
    with treefold.Cluster.local(workers=1, memory="1GB") as cluster:
        cluster.submit(abs, operator.add, range(8), checkpoint="earlier")
else:
    treefold.map_reduce(abs, operator.add, range(8), checkpoint="earlier")
"""


@pytest.mark.parametrize("how", ["waits", "submits"])
def test_a_signal_ends_compiled_code_at_once_when_no_call_is_saving(tmp_path, how):
    solve = "print(os.getpid(), flush=True)\nhashlib.pbkdf2_hmac('sha256', b'a', b'b', 2_000_000_000)"
    (tmp_path / "job.py").write_text(AFTER_A_SAVING_CALL + solve)
    with subprocess.Popen([*RUN, "job.py", how], cwd=tmp_path, stdout=subprocess.PIPE) as launcher:
        try:
            script = psutil.Process(int(launcher.stdout.readline()))
            before_s = script.cpu_times().user
            while script.cpu_times().user < before_s + 0.2:
                time.sleep(0.05)
            launcher.terminate()
            assert launcher.wait(60) == 128 + signal.SIGTERM
        finally:
            signal_all(psutil.Process(launcher.pid).children(True) if launcher.poll() is None else [], signal.SIGKILL)
            launcher.kill()


def test_a_later_call_saves_before_a_signal_too(tmp_path):
    with long_job(tmp_path, "saves", first=AFTER_A_SAVING_CALL) as launcher:
        before = begun(tmp_path)
        launcher.terminate()
        assert "on SIGTERM, the job saved all" in launcher.communicate(timeout=90)[0]
    assert before <= set(treefold.read_checkpoint(tmp_path / "saved").items)


def test_a_warning_to_every_process_reaches_the_scripts_handler_and_loses_nothing(tmp_path):
    with long_job(tmp_path, "handles") as launcher:
        process = psutil.Process(launcher.pid)
        signal_all([*process.children(recursive=True), process], signal.SIGUSR1)
        log = finish(launcher, tmp_path)
    assert "handled" in log and "lost" not in log


def test_a_warning_to_the_nodes_alone_makes_the_caller_save(monkeypatch):
    asked = []
    nodes = LocalNodes(1, 1, "1GB", key := secrets.token_hex(32))
    with contextlib.closing(nodes), treefold.Cluster(nodes.address, key=key) as cluster:
        monkeypatch.setattr(cluster._session, "save_now", lambda: asked.append(True))
        node = psutil.Process(*nodes.pids)
        assert cluster.map_reduce(abs, max, range(4)) == 3
        signal_all([node, *node.children(recursive=True)], signal.SIGUSR2)
        while not asked:
            assert cluster.status()[0]["workers"] == 1
        assert cluster.map_reduce(abs, max, range(4), retries=0) == 3


def test_every_jobs_report_is_saved_even_if_it_failed(tmp_path):
    (tmp_path / "job.py").write_text(
        "import operator, os, treefold\n"
        "treefold.map_reduce(abs, operator.add, range(5))\n"
        "os.chdir('/')\n"
        "treefold.map_reduce(abs, operator.add, range(6), checkpoint=os.path.dirname(__file__) + '/saved')\n"
        "treefold.map_reduce(lambda item: 1 / item, operator.add, range(7))\n"
    )
    assert subprocess.run([*RUN, "--report", "r.json", "job.py"], cwd=tmp_path, capture_output=True).returncode == 1
    reports = [json.loads((tmp_path / name).read_text()) for name in ("r.json", "r-2.json", "r-3.json")]
    assert [(each["items"], each["error"][:17]) for each in reports] == [(5, ""), (6, ""), (7, "ZeroDivisionError")]


@pytest.mark.parametrize("file", ["report.txt", "no/such/folder.json"])
def test_a_report_that_could_not_be_saved_is_refused_before_any_work(tmp_path, file):
    done = subprocess.run([*RUN, "--report", file, "true"], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 1 and file in done.stderr and "started" not in done.stderr
