"""Whatever could change a value is an input, and what only says where a job runs is none."""

import os
import shutil
import signal
import socketserver
import subprocess
import sys
import threading

import pytest

from tests.checkpoints.disks import loop_disk
from tests.checkpoints.test_evidence import OWN_NODE, SCRIPT, run  # noqa: F401
from tests.memory.gauge import wait_until
from treefold._guards.evidence.compiled_code import variables_named_by

# ruff: noqa: F811

TRIES = """
def fn(shot):
    path = f"work{shot}"
    try:
        STEP
    except OSError:
        return 0
    return 1
"""
OBSTACLES = {
    "a work folder": ("os.mkdir(path); os.rmdir(path)", "mkdir work3", "rmdir work3", 8, 9),
    "a program's": ("if os.system(f'mkdir {path} && rmdir {path}'): return 0", "mkdir work3", "rmdir work3", 8, 9),
    "one tried twice": ("if os.system(f'mkdir {path} || mkdir {path}'): return 0", "mkdir work3", "rmdir work*", 8, 9),
    "a link": ("os.symlink('pid', path); os.remove(path)", "ln -s pid work3", "rm work3", 8, 9),
    "a lock": ("open(path, 'x').close(); os.remove(path)", "touch work3", "rm work3", 8, 9),
    "a folder for a file": ("open(path, 'w').close(); os.remove(path)", "mkdir work3", "rmdir work3", 8, 9),
    "nothing to remove": ("os.remove(path)", "true", "touch work3", 0, 1),
    "an empty file": ("if not os.path.getsize(path): return os.remove(path) or 0", "touch work3", "echo >work3", 0, 1),
}


@pytest.mark.parametrize("name", OBSTACLES)
def test_what_a_task_finds_before_it_changes_a_path_is_an_input(run, tmp_path, name):
    step, prepare, repair, before, after = OBSTACLES[name]
    subprocess.run(prepare, shell=True, cwd=tmp_path, check=True)
    assert [run(TRIES.replace("STEP", step)), run("")] == [(before, 0), (before, 9)]
    subprocess.run(repair, shell=True, cwd=tmp_path, check=True)
    assert run("") == (after, 0) and "work3" in run.said


@pytest.mark.parametrize("step", ["os.makedirs(path, exist_ok=True)", "os.system(f'mkdir -p {path}')"])
def test_a_folder_that_a_task_only_makes_sure_of_is_no_input(run, tmp_path, step):
    (tmp_path / "work3").mkdir()
    assert run(TRIES.replace("STEP", step)) == (9, 0)
    (tmp_path / "work3").rmdir()
    assert run("") == (9, 9)


SOLVER = "fn = lambda shot: int(subprocess.check_output('echo ${SOLVER_GAIN:-1}', shell=True, env=ENV))"


def test_a_programs_variables_are_inputs_unless_they_say_where_it_runs(run):
    def restart(job, **variables):
        names = ["SLURM_JOB_ID", "SSH_CLIENT", "OLDPWD", "PE_HOSTFILE", "KRB5CCNAME", f"PMIX_{job}"]
        session = dict.fromkeys(names, str(job))
        return run(SOLVER.replace("ENV", "None"), **OWN_NODE, **session, **variables)

    assert [restart(1), restart(2)] == [(9, 0), (9, 9)]
    assert restart(3, SOLVER_GAIN="2") == (18, 0) and "$SOLVER_GAIN" in run.said
    assert restart(4, SOLVER_GAIN="3") == (27, 0) and "$SOLVER_GAIN" in run.said


@pytest.mark.parametrize("name", ["FLUX_LIMITER", "RAY_COUNT", "POD_MODES", "PMIN", "HYDRAULIC_HEAD", "TERM_COUNT"])
def test_a_solvers_variable_counts_although_it_begins_like_a_schedulers(run, name):
    def restart(job, value):
        names = ["FLUX_JOB_ID", "FLUX_URI", "RAY_RAYLET_PID", "RAY_JOB_ID", "POD_NAME", "PMI_RANK", "TERM_SESSION_ID"]
        variables = dict.fromkeys(names, job) | {name: value}
        return run(SOLVER.replace("ENV", "None").replace("SOLVER_GAIN", name), **OWN_NODE, **variables)

    assert [restart("1", "1"), restart("2", "1"), restart("3", "2")] == [(9, 0), (9, 9), (18, 0)]


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize("folder", ["build", "site-packages"])
def test_so_are_the_variables_that_compiled_code_in_the_worker_names(run, tmp_path, folder):
    (tmp_path / folder).mkdir()
    source = '#include <stdlib.h>\nint gain(void) { char *it = getenv("SOLVER_GAIN"); return it ? atoi(it) : 1; }'
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / folder / "solver.so"]
    subprocess.run(command, input=source, text=True, check=True)
    body = f"fn = lambda shot: ctypes.CDLL('{folder}/solver.so').gain()"
    assert run(body, **OWN_NODE) == (9, 0)
    assert run(body, **OWN_NODE, SOLVER_GAIN="2") == (18, 0) and "$SOLVER_GAIN" in run.said
    assert run(body, **OWN_NODE, SOLVER_GAIN="2", TICKET="7") == (18, 0 if folder == "build" else 9)
    assert run(body, **OWN_NODE, SOLVER_GAIN="3") == (27, 0)


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize(("form", "part"), [("SOLVER_%s", "GAIN"), ("%s", "SOLVER_GAIN"), ("", "SOLVER_GAIN")])
def test_and_those_whose_names_it_puts_together_is_given_or_gets_through_ctypes(run, tmp_path, form, part):
    source = f'char *ask(char *part) {{ char name[99]; sprintf(name, "{form}", part); return getenv(name); }}'
    command = ["cc", "-shared", "-fPIC", "-include", "stdio.h", "-include", "stdlib.h", "-xc", "-", "-o", "solver.so"]
    subprocess.run(command, input=source, text=True, check=True, cwd=tmp_path)
    ask = "CDLL('./solver.so').ask" if form else "CDLL(None).getenv"
    body = f"fn = lambda shot: 1 + bool(ctypes.{ask}(b'{part}'))"
    assert [run(body, **OWN_NODE), run(body, **OWN_NODE, SLURM_JOB_ID="7")] == [(9, 0), (9, 9)]
    assert run(body, **OWN_NODE, SOLVER_GAIN="2") == (18, 0) and "$SOLVER_GAIN" in run.said


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize(
    ("folder", "body", "counted"),
    [
        ("build", 'return getenv("GEOMETRY");', ["GEOMETRY", "MASTER_PORT", "SOLVER_GAIN", "TRY"]),
        ("site-packages", 'return getenv("GEOMETRY");', ["GEOMETRY"]),
        ("site-packages", 'return getenv(i ? "MASTER_PORT" : "SLURM_JOB_ID");', []),
        ("site-packages", 'return getenv("SOLVER_%s");', ["SOLVER_GAIN"]),
        ("site-packages", 'return getenv("%s_GAIN");', ["SOLVER_GAIN"]),
    ],
)
def test_which_of_a_librarys_names_count(tmp_path, folder, body, counted):
    (library := tmp_path / folder / "solver.so").parent.mkdir()
    source = f"#include <stdlib.h>\nchar *ask(int i) {{ {body} }}"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True, check=True)
    names = [b"GEOMETRY", b"TRY", b"SOLVER_GAIN", b"MASTER_PORT", b"SLURM_JOB_ID"]
    assert variables_named_by(str(library), names, ()) == counted


@pytest.mark.parametrize(("asked", "then"), [("extra", (9, 0)), ("other", (0, 9))])
def test_a_folder_of_the_search_path_is_an_input_if_fn_asks_for_it(run, tmp_path, asked, then):
    body, path = f"fn = lambda shot: int(os.path.isdir({asked!r}))", str(tmp_path / "extra")
    assert run(body, **OWN_NODE, PYTHONPATH=path) == (0, 0)
    os.mkdir(path)
    assert run(body, **OWN_NODE, PYTHONPATH=path) == then


def test_a_plain_tools_variables_and_a_linked_tmpdir_cost_no_save(run, tmp_path):
    (tmp_path / "link").symlink_to("/tmp")
    body, variables = "fn = lambda shot: subprocess.call('true') + 1", OWN_NODE | {"TMPDIR": str(tmp_path / "link")}
    assert [run(body, **variables, TICKET=ticket) for ticket in "12"] == [(9, 0), (9, 9)]


def test_a_job_that_runs_a_program_resumes_under_each_scheduler(run, tmp_path):
    def restart(job, *programs):
        (own := tmp_path / job).mkdir()
        for each in programs:
            shutil.copy(shutil.which("true"), own / each)
        names = ["SLURM_RESTART_COUNT", "PBS_JOBID", "NCPUS", "JOB_ID", "RESTARTED", "LSB_JOBID", "__LSF_JOB_TMPDIR__"]
        variables = dict.fromkeys([*names, "LS_JOBPID", "SLINGSHOT_VNIS"], job)
        variables |= {"TMPDIR": str(own), "TMP": str(own), "PATH": f"{own}:{os.environ['PATH']}"}
        return run("fn = lambda shot: len(subprocess.check_output(['expr', '1']))", **OWN_NODE, **variables)

    assert [restart("1"), restart("2"), restart("3", "expr")] == [(18, 0), (18, 9), (0, 0)]


def test_a_shell_may_compare_times_by_an_operator_that_it_puts_together(run, tmp_path):
    for name, time in ("model", 1.5), ("image", 2.5):
        (tmp_path / name).touch()
        os.utime(tmp_path / name, (time, time))
    body = "fn = lambda shot: int(not os.system('cat model image; how=n; [ model -${how}t image ]'))"
    assert [run(body), run(body)] == [(0, 0), (0, 9)]
    os.utime(tmp_path / "model")
    assert run(body) == (9, 0)


def test_the_value_of_a_variable_that_no_program_gets_is_no_input(run):
    assert [run(SOLVER.replace("ENV", "{}"), **OWN_NODE, SOLVER_GAIN=gain) for gain in "23"] == [(9, 0), (9, 9)]


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("changed", ["solver", "gain"])
def test_a_solver_and_its_files_are_inputs_in_the_systems_folders_too(tmp_path, changed):
    def install_and_run(**gains):
        (system / "solver").write_text(f"#!/bin/sh\necho $(({gains.get('solver', 1)} * $(cat /usr/include/gain)))")
        (system / "solver").chmod(0o755)
        (system / "gain").write_text(str(gains.get("gain", 1)))
        command = ["unshare", "--mount", "sh", "-c", 'mount --bind system /usr/include && "$0" job.py', sys.executable]
        return subprocess.check_output(command, cwd=tmp_path, text=True).strip()

    (system := tmp_path / "system").mkdir()
    body = "fn = lambda shot: int(subprocess.check_output('/usr/include/solver'))"
    (tmp_path / "job.py").write_text(SCRIPT.replace("BODY", body))
    assert [install_and_run(), install_and_run(), install_and_run(**{changed: 2})] == ["9 0", "9 9", "18 0"]


@pytest.mark.parametrize("is_digested", [True, False])
def test_a_rebuilt_image_whose_files_have_fixed_times_is_compared_by_its_bytes(tmp_path, is_digested):
    """Without a digest, as of a file too large for one, nothing is known of it."""

    def build_and_run(gain):
        (disk.view / "gain").write_text(gain)
        os.utime(disk.view / "gain", (1, 1))
        command = ["debugfs", "-w", "-f", "-", f"{disk.path}.img"]
        disk.reboot(lambda: subprocess.run(command, input=b"sif gain ctime @1\nsif gain ctime_extra 0\n", check=True))
        return subprocess.check_output([*disk.enter, "env", f"--chdir={tmp_path}", sys.executable, "job.py"]).strip()

    body = "fn = lambda shot: int(open('image/gain').read())\nfrom treefold._stores.checkpoint import contents\n"
    body += "contents._FIRST_BYTES = contents.LATER_BYTES_PER_S = 0" * (not is_digested)
    (tmp_path / "job.py").write_text(SCRIPT.replace("BODY", body))
    with loop_disk(tmp_path / "image") as disk:
        assert [*map(build_and_run, "112")] == [b"9 0", b"9 9" if is_digested else b"9 0", b"18 0"]


def test_a_server_behind_a_unix_socket_counts_as_the_network(run, tmp_path, monkeypatch):
    class Gain(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.sendall(gain)

    body = """
    import socket
    def fn(shot):
        with socket.socket(socket.AF_UNIX) as server:
            server.connect("/proc/self/cwd/gains")
            return int(server.recv(9))
    """
    monkeypatch.chdir(tmp_path)
    with socketserver.UnixStreamServer("gains", Gain) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            for gain in (b"1", b"2"):
                assert run(body) == (9 * int(gain), 0)
        finally:
            server.shutdown()
    assert f"used the network ({tmp_path}/gains)" in run.said


SLOW_ITEMS = """
import os, pathlib, sys, time
import treefold
from treefold._engine.core.job import sections

sections.LEAST_ITEMS = 2  # as it is for far longer items

def fn(shot):
    time.sleep(1)
    while shot == 7 and not os.path.exists("go"):
        time.sleep(0.01)
    return shot + 1.0

def watch(progress):
    pathlib.Path(f"saved {progress.items_saved}").touch()

power = int(sys.argv[1])
with treefold.Cluster.local(nodes=1, workers=1) as cluster:
    options = {"checkpoint": "saved", "progress": watch, "same_inputs": True}
    print(cluster.map_reduce(fn, lambda a, b: abs(a) + b**power, range(8), **options))
"""


@pytest.mark.parametrize("power", [1, 2])
def test_a_restart_tries_op_on_the_saved_items_too(start_script, tmp_path, power):
    (tmp_path / "job.py").write_text(SLOW_ITEMS)
    first = start_script(power)
    wait_until((tmp_path / "saved 6").exists)
    first.send_signal(signal.SIGKILL)
    first.communicate()
    (tmp_path / "go").touch()
    printed, said = start_script(power).communicate()
    assert "resuming with" in said
    assert "NotAssociative" in said if power == 2 else printed == "36.0\n"
