"""A sound item keeps its value through a sick node, a used worker or an outage, and `bad_items` is the result's."""

import operator
import os
import signal
import time

import numpy as np
import psutil
import pytest

import treefold

pytestmark = pytest.mark.filterwarnings("ignore:on_error")


def test_a_stand_in_does_not_show_that_a_node_can_read(cluster):
    def fn(item):
        if item == 0:
            raise ValueError("a dead shot")
        raise FileNotFoundError("no mount")

    with pytest.raises(FileNotFoundError):
        cluster.map_reduce(fn, operator.add, range(8), on_error=lambda *_: 0, timeout=120)


@pytest.mark.parametrize("options", [{}, {"on_error": lambda *_: 0}], ids=["plain", "on_error"])
def test_a_retry_has_a_new_worker(options):
    def solve(_):
        if "SOLVER_HAS_RUN" in os.environ:
            os._exit(1)
        os.environ["SOLVER_HAS_RUN"] = "1"
        time.sleep(0.05)
        return 1

    with treefold.Cluster.local(nodes=2, workers=4) as cluster:
        assert cluster.map_reduce(solve, operator.add, range(40), timeout=200, scratch=[os.environ], **options) == 40


@pytest.mark.parametrize("options", [{}, {"on_error": lambda *_: 0}], ids=["plain", "on_error"])
def test_an_outage_on_every_node_is_waited_out(cluster, tmp_path, options):
    """It begins after a success, since a job in which nothing has succeeded soon fails. Item 10 may be begun first.

    It lasts until 15 workers have failed, but on a slow machine only for half of the minute that a job waits.
    """

    def fn(item):
        if item == 10 and not outage.exists():
            while not succeeded.exists():
                time.sleep(0.01)
            outage.touch()
        if outage.exists() and len(os.listdir(marks)) < 15 and time.time() < outage.stat().st_mtime + 30:
            (marks / f"failed {os.getpid()}").touch()
            raise OSError("stale mount")
        return 1

    def note(progress):
        if progress.items_done:
            succeeded.touch()

    succeeded, outage, marks = tmp_path / "succeeded", tmp_path / "outage", tmp_path / "marks"
    marks.mkdir()
    assert cluster.map_reduce(fn, operator.add, range(40), progress=note, timeout=200, **options) == 40


@pytest.mark.parametrize(
    ("wrap", "op"), [(lambda count: np.full(100_000, count), operator.add), (np.array, lambda a, b: a + abs(b))]
)
def test_a_stand_in_that_was_lost_with_its_node_is_not_listed(tmp_path, wrap, op):
    def fn(item):
        if item == 0 and not (tmp_path / "killed").exists():  # for the witness too, so that its stand-in counts
            if not (tmp_path / "garbled").exists():
                (tmp_path / "garbled").write_text(str(os.getppid()))
            raise ValueError("a garbled read")
        while item == 1 and not (tmp_path / "killed").exists():
            time.sleep(0.01)
        if item > 1:
            (tmp_path / f"begun {item}").touch()
        if item in (7, 23):  # The last one's stand-in counts before the loss, on a node that survives.
            raise ValueError("a dead shot")
        return wrap(0)

    def kill_its_node(progress):
        """Once item 0 and the other nodes' items count. A node that answers late is dealt none."""
        others = min((int(each.name.split()[1]) for each in tmp_path.glob("begun *")), default=0)
        if progress.items_done >= 1 + 24 - others and not (tmp_path / "killed").exists():
            psutil.Process(int((tmp_path / "garbled").read_text())).parent().send_signal(signal.SIGKILL)
            (tmp_path / "killed").touch()

    with treefold.Cluster.local(nodes=3, workers=1) as cluster:
        options = {"on_error": lambda *_: wrap(1), "progress": kill_its_node, "rebalance": False, "timeout": 60}
        assert (cluster.map_reduce(fn, op, range(24), retries=0, **options) == 2).all()
        assert cluster.last_report.bad_items == dict.fromkeys((7, 23), "ValueError: a dead shot")
