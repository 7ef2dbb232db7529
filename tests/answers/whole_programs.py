"""Programs of several calls. Each runs in a process of its own, since it edits modules or imports large libraries."""

import subprocess
import sys
import textwrap

from program_tables import Program

HELP = """
import contextlib, signal, time

@contextlib.contextmanager
def raises(kind, text):
    try:
        yield
    except kind as error:
        assert text in "\\n".join([str(error), *getattr(error, "__notes__", ())]), error
    else:
        raise AssertionError(f"no {kind.__name__}")

def edit(path, old, new):
    assert old in (text := pathlib.Path(path).read_text())
    pathlib.Path(path).write_text(text.replace(old, new))

def kill_the_worker():
    os.kill(pid := cluster.map_reduce(lambda _: os.getpid(), max, [0]), signal.SIGKILL)
    while os.path.exists(f"/proc/{pid}"):
        time.sleep(0.01)

cluster = treefold.Cluster.local(1, 1)
"""


def run(program, folder, end=""):
    """It has `cluster`, with one worker, and the other names in `HELP`."""
    program.skip_without_libraries()
    path = Program(HELP + textwrap.dedent(program.text)).write(folder, 4, f"{textwrap.dedent(end)}\ncluster.close()")
    done = subprocess.run([sys.executable, "-B", path], cwd=folder, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done
