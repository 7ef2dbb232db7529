"""The quick reading of a worker's memory agrees with the full one."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

import treefold
from treefold._engine.node import footprint
from treefold._engine.node.footprint import Gauge, family_bytes
from treefold._engine.supervision.orphans import FORKED_TRACER
from treefold._guards.checks.left_programs import LeftPrograms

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


@pytest.mark.parametrize(
    ("becoming", "is_walked"),
    [
        ("orphans.unmark(0)", False),
        ("open('/proc/self/comm', 'wb', 0).write(orphans.FORKED_TRACER)", False),
        ("", True),
    ],
)
def test_a_tracers_growth_is_seen_without_a_walk_of_its_pages(monkeypatch, becoming, is_walked):
    walked, pages = [], footprint._pages
    monkeypatch.setattr(footprint, "_pages", lambda pid: walked.append(pid) or pages(pid))
    program = f"import os\nfrom treefold._engine.supervision import orphans\nif os.fork(): os._exit(0)\n{becoming}\n"
    with subprocess.Popen([sys.executable, "-c", program + OBEY], stdin=-1, stdout=-1, text=True) as process:
        print("print(os.getpid(), end='')", file=process.stdin, flush=True)
        inherited = footprint.own_bytes(pid := int(process.stdout.readline()))
        before = footprint.orphan_bytes(pid, inherited)
        print(GROW, file=process.stdin, flush=True)
        process.stdout.readline()
        footprint._walks.clear()
        assert footprint.orphan_bytes(pid, inherited) - before == pytest.approx(50 << 20, abs=4 << 20)
    assert bool(walked) == is_walked


def test_the_tracer_of_a_job_with_a_checkpoint_is_known_by_its_name_and_is_no_program_of_fns(tmp_path):
    def name_of_the_tracer(_):
        tracer = re.search(r"TracerPid:\s+(\d+)", Path("/proc/self/status").read_text())[1]
        return Path(f"/proc/{tracer}/comm").read_bytes().strip(), LeftPrograms().running()

    assert treefold.map_reduce(name_of_the_tracer, max, [0], checkpoint=tmp_path) == (FORKED_TRACER, set())
