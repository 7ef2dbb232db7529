"""The quick reading of a worker's memory agrees with the full one."""

import subprocess
import sys
from types import SimpleNamespace

import pytest

from treefold._engine.node import footprint
from treefold._engine.node.footprint import Gauge, family_bytes
from treefold._engine.supervision.orphans import UNMARKED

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
    ("worker", "growth", "share"), [(UNMARKED, 0, 0.02), (UNMARKED, 1 << 30, 16 * 0.02), (7, 0, 16 * 0.02)]
)
def test_only_steady_tracers_share_the_time_for_walking_their_pages(monkeypatch, worker, growth, share):
    clock = SimpleNamespace(now=0.0, used_s=0.0)

    def pages(_):
        clock.used_s += 0.005
        return int(growth * clock.now), 0

    fake_time = SimpleNamespace(monotonic=lambda: clock.now, thread_time=lambda: clock.used_s)
    for name, fake in {"time": fake_time, "_walks": {}, "_pages": pages, "worker_of": lambda _: worker}.items():
        monkeypatch.setattr(footprint, name, fake)
    monkeypatch.setattr(footprint, "_is_fork", bool)
    monkeypatch.setattr(footprint, "own_bytes", bool)
    while clock.now < 60:
        footprint.orphans_bytes(range(1, 17))
        clock.now += 0.01
    assert clock.used_s / clock.now == pytest.approx(2 * share, rel=0.25)  # its missing parent has a share too
