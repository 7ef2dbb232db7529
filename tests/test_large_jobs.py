"""Sizes and limits of a site at which a job that a loop can do once failed."""

import os
import subprocess
import sys

import pytest

HEAD = """
import functools, operator, resource, numpy as np, treefold
def call(fn, items, **options):
    with treefold.Cluster.local(workers=1) as cluster:
        return cluster.map_reduce(fn, operator.add, items, retries=0, **options)
"""
PROGRAMS = {
    "a dict of 8,192 arrays": """
table = {key: np.full(3, key) for key in range(8192)}
assert call(lambda key: table[key].tolist(), [0, 8191]) == [0] * 3 + [8191] * 3
""",
    "an integer with no repr": """
assert call(lambda power: 10**power, [5000], verify=1) == 10**5000
""",
    "a task with over 8 MiB of news": """
@functools.cache
def time(cell):
    return cell
assert call(lambda cells: sum(map(time, range(cells))), [540_000]) == sum(range(540_000))
""",
    "released recipes under ulimit -f": """
import gc
with treefold.Cluster.local(workers=1) as cluster:
    resource.setrlimit(resource.RLIMIT_FSIZE, (40 << 20, 40 << 20))
    for step in range(10):
        model = np.random.default_rng(step).random(1 << 20)
        with cluster.persist(lambda shot: float(model[shot]), range(4)) as values:
            assert list(values) == model[:4].tolist()
        del values
        gc.collect()
""",
    "a generator of maps under ulimit -n": """
for shot in range(400):
    np.save(f"{shot}.npy", np.full(10, shot))
resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
records = (np.load(f"{shot}.npy", mmap_mode="r") for shot in range(400))
assert call(lambda record: [(int(record[0]), record.flags.writeable)], records) == [(it, False) for it in range(400)]
""",
    "a list of large maps under ulimit -n": """
import os
from treefold._shipping.pack import mapped_files
resource.setrlimit(resource.RLIMIT_NOFILE, (400, 400))
for shot in range(250):
    np.lib.format.open_memmap(f"{shot}.npy", "w+", "i8", (2_200_000,))[0] = shot
shots, read, tables = [np.load(f"{shot}.npy", mmap_mode="r") for shot in range(250)], mapped_files.memory_maps, []
mapped_files.memory_maps = lambda **options: tables.append(1) or read(**options)
assert call(lambda record: [int(record[0])], shots) == [*range(250)]
assert len(tables) < 10
try:
    call(len, (np.load(f"{shot}.npy", mmap_mode="r") for shot in range(250)))
except OSError as error:
    shots.clear()
    assert "ulimit -n" in error.__notes__[0]
assert not shots
""",
    "live values that are built again": """
import os, signal
from treefold._shipping.call.live_recipe import LiveRecipe
for shot in range(512):
    open(str(shot), "w").write(str(shot))
sent, answer = [], LiveRecipe._first_states
LiveRecipe._first_states = lambda *asked: sent.append(answer(*asked)) or sent[-1]
with treefold.Cluster.local(workers=1) as cluster:
    values = cluster.persist(lambda shot: int(open(str(shot)).read()), range(512), live=True)
    os.kill(cluster.map_reduce(lambda value: os.getpid(), max, values), signal.SIGKILL)
    assert cluster.map_reduce(int, operator.add, values) == sum(range(512))
assert 512 <= sum(len(states) for states, _ in sent) <= 3 * 512
""",
    "the caller's threads under ulimit -v": """
import threading
resource.setrlimit(resource.RLIMIT_AS, (64 << 30, 64 << 30))
assert call(abs, [1, 2]) == 3
def addresses():
    return int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
before, all_have_a_heap = addresses(), threading.Barrier(41)
threading.stack_size(1 << 20)
for _ in range(40):
    threading.Thread(target=lambda: (bytearray(9999), all_have_a_heap.wait())).start()
all_have_a_heap.wait()
assert addresses() - before < 200 << 20
""",
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_it_gives_the_loops_answer(name, tmp_path):
    (tmp_path / "job.py").write_text(HEAD + PROGRAMS[name])
    done = subprocess.run([sys.executable, "job.py"], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


NO_ROOM = """
import os
with treefold.Cluster.local(workers=1) as cluster:
    first = cluster.map_reduce(lambda _: resource.setrlimit(resource.RLIMIT_NPROC, (0, 0)) or os.getpid(), max, [0])
    values = cluster.persist(lambda shot: (shot, os.getpid()), range(4), live=True)
    built = cluster.map_reduce(lambda value: [value], operator.add, values)
assert [shot for shot, worker in built if worker != first] == [0, 1, 2, 3]
"""


def test_a_worker_with_no_room_for_a_tracer_is_replaced(tmp_path):
    (tmp_path / "job.py").write_text(HEAD + NO_ROOM)
    become = []
    if not os.geteuid():  # `ulimit -u` does not hold root.
        os.chown(tmp_path, uid := 54_321, uid)
        rights = [f"--{kind}-caps=+dac_read_search" for kind in ("inh", "ambient")]
        become = ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups", *rights]
    variables = os.environ | dict.fromkeys(["HOME", "TMPDIR", "XDG_STATE_HOME"], str(tmp_path))
    done = subprocess.run(
        [*become, sys.executable, "job.py"], cwd=tmp_path, env=variables, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
