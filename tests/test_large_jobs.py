"""Sizes and limits of a site at which a job that a loop can do once failed."""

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
