"""An audit hook cannot be removed, and slows every `id()` and log record of the caller's for good."""

import subprocess
import sys

PROGRAM = """
import operator, sys
hooks = []
sys.addaudithook(lambda event, _: hooks.append(event) if event == "sys.addaudithook" else None)
import treefold

def best(a, b):
    return sorted(a + b)[:2]

def add_to(shot, image):
    image += shot

def shots():
    yield from ([shot] for shot in range(20))

assert treefold.serial_map_reduce(list, best, shots()) == [0, 1]
assert treefold.map_reduce(list, best, shots(), verify=2) == [0, 1]
assert treefold.accumulate(add_to, range(4), shape=2).tolist() == [6, 6]
with treefold.Cluster.local(1, 1) as cluster:
    assert cluster.submit(list, best, shots(), initial=[]).result() == [0, 1]
    assert cluster.map_reduce(abs, operator.add, range(4), checkpoint="saved") == 6
assert treefold.read_checkpoint("saved").value == 6
assert (hooks, sys.getprofile(), sys.gettrace()) == ([], None, None)
sys.addaudithook(lambda *_: None)
assert hooks
"""


def test_no_kind_of_call_leaves_a_hook(tmp_path):
    (tmp_path / "program.py").write_text(PROGRAM)
    subprocess.check_call([sys.executable, "program.py"], cwd=tmp_path)
