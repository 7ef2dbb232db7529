"""Jobs whose model is a stream, in the simulator."""

from dataclasses import replace

import pytest

from simulator.scenario import FIRST_WITH_STREAMS, MB, Fault
from simulator.seeds import try_seed
from simulator.streams import LINK_RATE, play, streamed_job
from treefold._engine.core.blocks import DIGEST_BYTES
from treefold._engine.core.form import Form
from treefold._engine.core.job.streaming import Streaming
from treefold._engine.core.job.waves import StreamUse
from treefold._engine.core.messages import Admit, Names, Orders, RetryPlan
from treefold._engine.core.node.commands import EndWorker, StartTask
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.node.workers import WorkerTable
from treefold._engine.core.timings import IDLE_STALL_S


def coordinator_of(world):
    return world.ended["job0"].coordinator


@pytest.mark.parametrize("first", range(FIRST_WITH_STREAMS, 400_000_000, 100_000_000))
def test_seeds_with_streams_keep_every_promise(first):
    assert [failure for seed in range(first, first + 15) if (failure := try_seed(seed))] == []


def test_a_task_that_begins_too_early_is_caught(monkeypatch):
    admit = Scheduler._admit
    monkeypatch.setattr(
        Scheduler, "_admit", lambda self, job, now: (admit(self, job, now), self.streaming(job.id, [], now))
    )
    assert any(try_seed(FIRST_WITH_STREAMS + seed).startswith("Violation: early") for seed in range(50))


@pytest.mark.parametrize(("changes", "most"), [({}, 0.4), ({"lines": "backwards"}, 0.5), ({"had_waves": False}, 0.6)])
def test_most_of_the_broadcast_is_hidden(changes, most):
    assert play(streamed_job(**changes))[0] < most


@pytest.mark.parametrize("changes", [{"aperture": 1}, {"partial_bytes": 40 * MB}, {"rebalance": False}], ids=str)
def test_a_job_that_waves_do_not_suit_has_one_piece_a_node_and_loses_nothing(changes):
    overhead, world = play(streamed_job(had_waves="rebalance" in changes, **changes))
    assert len(coordinator_of(world).reduction.holders) == 8
    assert overhead < play(streamed_job(**changes | {"aperture": 0}))[0] + 0.02


@pytest.mark.parametrize(("changes", "rounds"), [({}, 4), ({"lines": "scattered"}, 1), ({"rebalance": False}, 1)])
def test_windows_that_sweep_the_image_are_delivered_in_ever_shorter_sections(changes, rounds):
    _, world = play(streamed_job(kind="sparse", has_windows=True, partial_bytes=40 * MB, **changes))
    assert coordinator_of(world).reduction.rounds == rounds


def test_waves_double_in_a_job_that_is_far_longer_than_its_broadcast():
    overhead, world = play(streamed_job(waves=512, item_s=0.02))
    assert overhead < 0.5 and len(coordinator_of(world).reduction.holders) <= 8 * 12


def test_waves_double_on_many_nodes_however_long_the_broadcast_is(monkeypatch):
    monkeypatch.setattr("treefold._engine.core.job.waves.MANY_NODES", 7)
    _, world = play(streamed_job(waves=12))
    assert len(coordinator_of(world).reduction.holders) <= 8 * 6


def test_a_sweeps_short_tail_is_delivered_before_the_end():
    _, world = play(streamed_job(waves=17, kind="sparse", has_windows=True, partial_bytes=40 * MB))
    assert max(coordinator_of(world).reduction.holders)[1] == 256


def test_the_next_call_begins_with_the_order_that_the_last_one_found(monkeypatch):
    use = StreamUse(False, False)
    monkeypatch.setattr("simulator.run.StreamUse", lambda *_: use)
    first, second = (play(streamed_job(lines="backwards"))[0] for _ in range(2))
    assert second < first and use.block_order[0] > use.block_order[-1]


def test_a_wait_is_no_stall_and_no_cost():
    _, world = play(replace(streamed_job(2, 1, waves=1, aperture=0.45, rebalance=False), link_rate=LINK_RATE / 50))
    works = [member.heard.work for member in coordinator_of(world).members.values()]
    assert max(work.for_streams_s for work in works) > 1.5 * IDLE_STALL_S
    assert max(work.longest_item_s for work in works) < 0.3
    assert [work.last_mapped for work in works] == [1, 1]  # no task was stopped


def test_no_task_begins_while_a_block_that_is_still_arriving_is_on_disk():
    node = Scheduler(1, 1000 * MB)
    node.heard("driver", Admit("job", 4, [100, MB], 0, 0, 0, b"", streamed=[1]), 0)
    node.heard("driver", Names("job", 0, bytes(range(2 * DIGEST_BYTES))), 0)
    node.decide(0)
    node.streaming("job", [], 0)
    assert node.ledger.spill(2 * MB, [], {"job"}, "another job", False, False).blocks
    node.heard("driver", Orders("job", 1, [(0, 4)], [], None, RetryPlan(), None, maps_early=True), 0)
    assert not any(isinstance(command, StartTask) for command in node.decide(0))
    node.inputs_ready("job", 0)
    assert any(isinstance(command, StartTask) for command in node.decide(0))


def test_items_that_wait_at_a_crawling_link_move(monkeypatch):
    crawl = Fault("slow_link", "map", 0.3, None, (2,), 0, slowdown=100)
    scenario = replace(streamed_job(4), faults=[crawl], heal_at=1000)
    overhead = play(scenario)[0]
    monkeypatch.setattr(Streaming, "_find_the_lagging", lambda self, now: None)
    assert 2 * overhead < play(scenario)[0]


@pytest.mark.parametrize(("kind", "is_unfinished"), [("map", False), ("map", True), ("merge", False)])
def test_a_wait_that_is_called_off_ends_unless_its_worker_has_unfinished_output(kind, is_unfinished):
    def order(serial, maps_early):
        node.heard("driver", Orders("job", serial, [(0, 2)], [], None, RetryPlan(), None, maps_early=maps_early), 0)

    node = Scheduler(1, 1000 * MB)
    node.heard("driver", Admit("job", 2, [100, MB], 0, 0, 0, b"", streamed=[1]), 0)
    node.heard("driver", Names("job", 0, bytes(range(2 * DIGEST_BYTES))), 0)
    node.decide(0)
    node.streaming("job", [], 0)
    order(1, True)
    node.decide(0)
    (worker,) = node.workers.busy.values()
    while worker.task.kind != kind:
        node.task_done(worker.task, worker.id, Form(100), 1.0, 0)
        node.decide(0)
    worker.open_files, worker.has_unfinished_output = {"job"}, is_unfinished
    order(2, False)
    node.waited(worker.id, 1.0, 1)
    assert (EndWorker(worker.id) in node.decide(1)) != is_unfinished
    if kind == "merge":
        node.worker_exited(worker.id, None, "was killed", 1)
        assert not any(isinstance(command, StartTask) for command in node.decide(1))
        assert {*node.jobs["job"].folding.shelf.pieces} == {(0, 1), (1, 2)}


def test_a_leaving_node_whose_items_cannot_be_stopped_gets_their_blocks_when_its_sources_die(monkeypatch):
    def assign_with_output(self, worker, *rest):
        assign(self, worker, *rest)
        worker.open_files, worker.has_unfinished_output = {"job0"}, True

    assign = WorkerTable.assign
    monkeypatch.setattr(WorkerTable, "assign", assign_with_output)
    faults = [Fault("drain", "map", 0.3, None, (1,), 0, 900), Fault("kill", "map", 0.4, None, (0, 2), 0)]
    scenario = replace(streamed_job(4, aperture=1), faults=faults, heal_at=1000)
    assert play(scenario)[1].clock.now < IDLE_STALL_S
