"""The quick reading of a worker's memory agrees with the full one."""

import subprocess
import sys

import pytest

from treefold._engine.node.footprint import Gauge, family_bytes

OBEY = "import sys\nfor line in sys.stdin: exec(line); print(flush=True)"
GROW = "kept = b'x' * (50 << 20)"
CHILD = f"[sys.executable, '-c', {GROW + '; print(flush=True); open(0).read()'!r}]"
START_A_PROGRAM = f"import subprocess; it = subprocess.Popen({CHILD}, stdin=-1, stdout=-1); it.stdout.readline()"
SHARE = "import mmap; shared = mmap.mmap(-1, 50 << 20, flags=mmap.MAP_SHARED | mmap.MAP_POPULATE)"


@pytest.mark.parametrize(("line", "grows"), [(GROW, True), (START_A_PROGRAM, True), (SHARE, False)])
def test_a_gauge_follows_a_process_until_it_ends(line, grows):
    with subprocess.Popen([sys.executable, "-c", OBEY], stdin=-1, stdout=-1, text=True) as process:
        gauge, sizes = Gauge(process.pid, 0), []
        for each in ("pass", line):
            print(each, file=process.stdin, flush=True)
            process.stdout.readline()
            sizes.append(gauge.family_bytes(0))
            assert sizes[-1] == pytest.approx(family_bytes(process.pid, 0), abs=2 << 20)
    assert (sizes[1] - sizes[0] > 45 << 20) == grows
    assert gauge.family_bytes(0) == 0
