"""Under `python -u`, a stream drops the rest of a write that was cut short."""

import os
import signal
import subprocess
import sys

import pytest

WRITES_ROWS = """
import sys, types
from treefold._report.output import OutputPrinter
if sys.argv[1] == "tee":
    sys.stdout = types.SimpleNamespace(write=sys.stdout.write, flush=sys.stdout.flush)
if sys.argv[1] == "patched":
    log, write = [], sys.stdout.write
    sys.stdout.write = lambda text: log.append(text) or write(text)
OutputPrinter().write("node", 1, rows := "row\\n" * 500_000)
assert sys.argv[1] != "patched" or "".join(log) == rows
"""


@pytest.mark.parametrize("stream", ["own", "tee", "patched"])
def test_an_unbuffered_caller_loses_no_row_to_a_pause(stream):
    with subprocess.Popen([sys.executable, "-uc", WRITES_ROWS, stream], stdout=subprocess.PIPE) as caller:
        first = caller.stdout.read(1)
        caller.send_signal(signal.SIGSTOP)
        os.waitpid(caller.pid, os.WUNTRACED)
        caller.send_signal(signal.SIGCONT)
        assert (first + caller.stdout.read()).count(b"row\n") == 500_000
    assert caller.returncode == 0
