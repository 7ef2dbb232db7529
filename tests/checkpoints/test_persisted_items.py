"""A script that uses `persist` resumes by building those values again, and only if they are the same."""

import dataclasses
import operator

import pytest

from treefold._stores.checkpoint.script import script

SCRIPT = """
import dataclasses, enum, operator, os, sys
import numpy as np
import treefold
cluster = treefold.Cluster(os.environ["TREEFOLD_CLUSTER"], min_nodes=2)

class Side(enum.Enum):
    LEFT = 1
    RIGHT = 2

@dataclasses.dataclass
class Record:
    traces: object
    side: Side
    def energy(self):
        return self.traces.sum() * self.side.value * 1

gain = 1
def load(shot):
    import units
    return Record(np.full(10_000, shot * gain * units.METRE * int(open("scale").read())), Side.LEFT)

records = cluster.persist(load, [*range(8)], live=sys.argv[1] == "live")
gain = 0
job = cluster.submit(lambda row: row[0].energy() * row[1], operator.add, records.zip([1] * 8), checkpoint="saved")
print(job.result() // 280_000, job.report.items_resumed)
"""
EDITS = [
    ("scale", "1", "3", 3),
    ("job.py", "gain = 1", "gain = 2", 6),
    ("job.py", "Side.LEFT)", "Side.RIGHT)", 12),
    ("job.py", "value * 1", "value * 5", 60),
    ("units.py", "1", "7", 420),
    ("job.py", "[*range(8)]", "[*range(7), 35]", 840),
]


@pytest.mark.parametrize("kind", ["plain", "live"])
def test_another_run_resumes_until_a_value_changes(kind, run_script, tmp_path):
    for name, text in {"job.py": SCRIPT, "scale": "1", "units.py": "METRE = 1"}.items():
        (tmp_path / name).write_text(text)
    assert run_script(kind)[0].split() == ["1", "0"]
    printed, said = run_script(kind)
    assert printed.split() == ["1", "8"], said
    for name, old, new, expected in EDITS:
        (tmp_path / name).write_text((tmp_path / name).read_text().replace(old, new))
        assert run_script(kind)[0].split() == [str(expected), "0"], name


KILLED = """
import operator, os, sys, time
import numpy as np
import treefold
cluster = treefold.Cluster(os.environ["TREEFOLD_CLUSTER"], min_nodes=2)

records = cluster.persist(lambda shot: np.random.default_rng(shot).normal(size=100), range(64))
operators = cluster.persist(lambda shot: np.random.default_rng(-shot % 97).normal(size=100), range(64), live=True)
model, resumed = np.zeros(100), []
for step in range(3):
    def watch(progress, step=step):  # It may still be called once the next step has begun.
        if step == 1 and sys.argv[1] == "dies" and progress.items_saved:
            os.kill(os.getpid(), 9)
    gradient = lambda row: row[1] * (row[1] * model - row[0])
    options = {"checkpoint": "saved", "progress": watch} if sys.argv[1] != "plain" else {}
    job = cluster.submit(gradient, operator.add, records.zip(operators), **options)
    model = model - job.result() / 100
    resumed.append(job.report.items_resumed)
    if step == 1 and sys.argv[1] == "dies":
        os.kill(os.getpid(), 9)
print(model.tobytes().hex(), *resumed)
"""


def test_a_killed_least_squares_loop_ends_with_the_same_bits(start_script, run_script, tmp_path):
    (tmp_path / "job.py").write_text(KILLED)
    assert start_script("dies").wait() == -9
    printed, said = run_script("resumes")
    bits, *resumed = printed.split()
    assert (bits, resumed[0], resumed[2]) == (run_script("plain")[0].split()[0], "64", "0"), said
    assert int(resumed[1]) > 0, said


def test_values_that_hold_the_callers_own_objects_are_never_resumed(cluster, tmp_path, caplog):
    left, right = object(), object()
    sides = cluster.persist(lambda shot: left if shot else right, range(4))
    assert cluster.map_reduce(lambda side: int(side is left), operator.add, sides, checkpoint=tmp_path) == 3
    assert "no later run will resume, since the values of persist(" in caplog.text


def test_two_classes_of_one_name_are_not_taken_for_each_other(cluster, tmp_path):
    one, two = (dataclasses.make_dataclass("Gain", [], namespace={"factor": it}) for it in (1, 2))
    for kinds, expected in ((one, two), 21), ((two, one), 12):
        gains = cluster.persist(lambda at, kinds=kinds: kinds[at](), range(2))
        rows = gains.zip([1, 10])
        assert (
            cluster.map_reduce(lambda row: row[0].factor * row[1], operator.add, rows, checkpoint=tmp_path) == expected
        )
        script.forget()  # The next call is as in another process.
