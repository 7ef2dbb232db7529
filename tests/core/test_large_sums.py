"""Sums of Windows that take much of a node's memory, or more than all of it."""

import heapq
import itertools
from collections import Counter

import pytest

from treefold._engine.core.form import Form
from treefold._engine.core.messages import Admit, Orders, RetryPlan
from treefold._engine.core.node.apart import Apart
from treefold._engine.core.node.commands import EndWorker, Place, Spill, StartTask
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.node.steps import Partial
from treefold._engine.core.tree import tile

MIB = 1 << 20


def keeps(*samples, memory=800, stores=True, sparse=True, on_disk=False, dense=10_000, are_bands=False, **how):
    """Of sums of 100 MiB each."""
    ledger, sums = Ledger(memory * MIB, []), []
    for sample in samples:
        ledger.resize(value := ledger.reserve("job", 0), 100 * MIB, on_disk and not sums)
        blank = ((0, sample.start * MIB), (sample.stop * MIB, dense * MIB)) if are_bands else ()
        form = Form(100 * MIB, b"sum", dense * MIB, sparse, blank=blank)
        sums.append(Partial((0, 1), value, form, sample=frozenset(sample)))
    return Apart(memory * MIB, ledger, stores=stores, **how).keeps(tuple(sums))


def test_large_sums_stay_apart_unless_an_add_would_save_much():
    assert keeps(range(100), range(80, 180))
    assert not keeps(range(100), range(70, 170))
    assert not keeps(range(100), range(10, 110))
    assert not keeps(range(100), ())
    assert not keeps(range(100), range(100, 200), sparse=False)
    assert not keeps(range(100), range(100, 200), memory=1000)
    assert keeps(range(100), range(10, 110), range(20, 120), memory=500)
    assert not keeps(*[range(100)] * 4, memory=500)


def test_without_rebalance_a_returned_result_has_one_partial_a_node():
    apart = range(100), range(100, 200)
    assert keeps(*apart, stores=False, memory=500)
    assert not keeps(*apart, stores=False, memory=500, rebalance=False)


def test_an_add_from_disk_has_to_save_more():
    assert keeps(range(100), range(10, 110), on_disk=True)
    assert not keeps(*[range(100)] * 4, on_disk=True)


def test_a_sum_that_would_be_dense_counts_as_that():
    assert not keeps(range(100), range(30, 130), dense=300)
    assert keeps(range(100), range(30, 130), dense=250)


def test_a_job_that_returns_its_result_adds_in_spare_memory_what_its_round_would_fill_in():
    apart = range(100), range(100, 200)
    assert not keeps(*apart, stores=False)
    assert keeps(*apart, stores=False, are_bands=True)
    assert keeps(*apart, stores=False, memory=500)
    assert not keeps(*apart, stores=False, are_bands=True, memory=2000, dense=500)


class Sweep:
    """A node on virtual time. Each item covers `width` MiB, `step` beyond the last. The disk is slow."""

    def __init__(self, count, step, width, *, memory, workers, stores, piece_items=0):
        self.step, self.width, self.dense = step, width, 4 * count * step
        self.node, self.now, self.events, self.serials = Scheduler(workers, memory * MIB), 0.0, [], itertools.count()
        self.tally, node = Counter(), self.node
        node.heard("driver", Admit("job", count, [], 0, 0, 0, b"", box_bytes=MIB * stores), 0)
        node.heard("driver", Orders("job", 1, [(0, count)], [], None, RetryPlan(), None, piece_items=piece_items), 0)
        node.decide(0)
        node.inputs_ready("job", 0)
        self.after(0, lambda: None)
        while self.events:
            self.now, _, event = heapq.heappop(self.events)
            node.driver_connected("driver", self.now)
            event()
            for command in node.decide(self.now):
                self.carry_out(command)
        folding = node.jobs["job"].folding
        assert tile(folding.shelf.pieces, count)
        folding.count_spills()
        self.spilled = folding.work.spilled_bytes / MIB

    def after(self, seconds, event):
        heapq.heappush(self.events, (self.now + seconds, next(self.serials), event))

    def form_of(self, task):
        start, stop = task.span[0] * self.step, (task.span[1] - 1) * self.step + self.width
        blank = (0, start * MIB), (stop * MIB, self.dense * MIB)
        sample = frozenset(range(start, stop) if task.is_sampled else ())
        return Form((stop - start) * MIB, b"sum", self.dense * MIB, True, blank=blank, sample=sample)

    def carry_out(self, command):
        match command:
            case StartTask(task, None):
                form = self.form_of(task)
                self.tally["adds from disk"] += not all(map(self.node.ledger.in_memory, task.operands))
                self.tally["adds to disk"] += self.node.place_fetched("job", task.id, form.nbytes)
                self.after(form.nbytes / 4e9, lambda: self.node.task_done(task, None, form, 0, self.now))
            case StartTask(task, worker):
                self.after(0.1, lambda: self.place(task, worker))
            case Place(task, worker):
                self.place(task, worker)
            case Spill(values):
                self.after(5 * len(values), self.node.spilled)
            case EndWorker(worker):
                self.tally["ended workers"] += 1
                self.after(0.1, lambda: self.node.worker_exited(worker, None, "ended", self.now))

    def place(self, task, worker):
        self.node.measured(worker, self.width * MIB)
        if self.node.place_result(worker, (form := self.form_of(task)).nbytes) is not None:
            self.after(0, lambda: self.node.task_done(task, worker, form, 0.1, self.now))


@pytest.mark.parametrize("count", [128, 256, 300])
def test_a_share_that_fits_in_memory_stays_there(count):
    assert Sweep(count, 48, 60, memory=19_000, workers=4, stores=False).spilled == 0


@pytest.mark.parametrize("count", [512, 2048])
@pytest.mark.parametrize(("memory", "workers"), [(500, 1), (2000, 1), (2000, 4)])
def test_sums_that_outgrow_a_node_go_to_its_disk_once(count, memory, workers):
    sweep = Sweep(count, 6, 28, memory=memory, workers=workers, stores=True)
    assert sweep.tally["adds from disk"] == sweep.tally["adds to disk"] == 0
    assert workers > 1 or not sweep.tally["ended workers"]
    assert 0 < sweep.spilled < 1.25 * count * 6


def test_wide_windows_are_added_before_they_go_to_disk():
    assert Sweep(1024, 6, 300, memory=8000, workers=4, stores=True).spilled < 2 * 1024 * 6


def test_a_result_that_is_returned_goes_to_disk_once_too():
    sweep = Sweep(1024, 6, 28, memory=2000, workers=4, stores=False)
    assert not +sweep.tally and sweep.spilled < 1024 * 6


def test_pieces_of_a_job_that_guards_against_losses_are_not_added_from_disk():
    assert not +Sweep(1024, 6, 28, memory=2000, workers=1, stores=True, piece_items=32).tally
