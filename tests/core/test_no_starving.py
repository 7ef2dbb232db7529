"""No job holds up others while it waits, and what a node learns from a stopped task does not outlast a success."""

from dataclasses import replace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from simulator.scale import healthy_job
from simulator.scenario import Fault
from simulator.world import World
from tests.core.test_layout import flat, load, tile_exactly
from tests.core.test_sharing_a_node import GB, Node
from tests.core.test_verdicts import play
from treefold._driver.job_queue import JobQueue
from treefold._engine.core.form import Form
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.layout import spread
from treefold._engine.core.messages import Admit, End, Flow, Orders, Peer, Ping, RetryPlan, Round
from treefold._engine.core.node.commands import Exit, FetchPage, FetchPiece, Spill
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.timings import ABSENCE_S, LINGER_S, YIELD_S

MB = 10**6


def order(node, job, **changes):
    orders = node.scheduler.jobs[job].orders
    node.scheduler.heard(job, msgspec.structs.replace(orders, serial=orders.serial + 1, **changes), node.now)


def test_jobs_that_fail_everywhere_and_hold_each_others_nodes_end():
    scenario = healthy_job(2, 1, 8, 0.05, "even")
    job = replace(scenario.jobs[0], buffer_sizes=[220 * MB], partial_bytes=8, on_error=dict.fromkeys(range(8), "errs"))
    jobs = [replace(job, driver=user, model=user, starts_at=0.05 + 0.01 * user) for user in range(5)]
    first = replace(job, driver=5, model=5, on_error=None, starts_at=0.0, elapsed_s=[*range(9)])
    world = World(replace(scenario, nodes=[replace(scenario.nodes[0], memory=500 * MB)] * 2, jobs=[first, *jobs]))
    world.run_jobs()
    assert world.clock.now < 120


def test_a_job_with_nothing_to_run_gives_its_memory_to_one_that_waits():
    node = Node(2, 10 * GB)
    node.submit("idle", "idle", model_bytes=6 * GB)
    node.decide()
    order(node, "idle", wanted=[])
    node.submit("waiting", "waiting", model_bytes=6 * GB)
    assert node.admitted() == {"idle"}
    node.now += YIELD_S + 1
    assert any(isinstance(command, Spill) and command.blocks for command in node.scheduler.decide(node.now))
    node.scheduler.spilled()
    assert node.settle(waves=0) == {"waiting": 2}


def test_so_does_a_job_that_has_set_the_node_aside_before_it_had_the_inputs(monkeypatch):
    node = Node(2, 10 * GB)
    monkeypatch.setattr(node.scheduler, "inputs_ready", lambda *_: None)
    node.submit("idle", "idle", model_bytes=6 * GB)
    order(node, "idle", wanted=[])
    node.decide()
    node.submit("waiting", "waiting", model_bytes=6 * GB)
    assert node.admitted() == {"idle"}
    node.now += YIELD_S + 1
    assert "waiting" in node.admitted()


def test_a_merge_that_lacks_memory_holds_back_other_jobs_maps():
    node = Node(4, 10 * GB)
    node.submit("urgent", "urgent", count=2, item_bytes=6 * GB, priority=5)
    node.decide()
    order(node, "urgent", retry_plan=RetryPlan(held=[(0, 2)]))
    for _ in range(2):
        node.scheduler.task_done((run := node.runs.pop()).task, run.worker, Form(8), 1.0, node.now)
        node.decide()
    node.submit("long", "long", item_bytes=2 * GB)
    assert node.settle(waves=0) == {"long": 4}
    order(node, "urgent", retry_plan=RetryPlan())
    for run in [run for run in node.runs if run.task.kind == "map"]:
        node.finish(run)
    assert "merge" in [run.task.kind for run in node.runs]


def test_a_job_may_pass_a_waiting_one_only_if_its_tasks_leave_that_room():
    node = Node(2, 10 * GB)
    node.submit("first", "stream", count=2, kind=1)
    node.decide()
    node.scheduler.measured(node.runs[0].worker, 3 * GB)
    node.settle(waves=1)
    node.scheduler.heard("stream", End("first"), node.now)
    node.submit("second", "stream", kind=1)
    node.decide()
    node.submit("large", "large", model_bytes=8 * GB)
    node.submit("later", "stream", kind=1)
    assert node.admitted() == {"second"}


def test_a_silent_callers_job_that_waits_for_an_answer_starts_nothing_more():
    node = Node(1)
    node.submit("paused", "paused")
    node.decide()
    node.scheduler.asking(node.runs[0].worker, True)
    node.now += ABSENCE_S + 1
    node.submit("other", "other", priority=-1)
    assert node.settle(waves=0) == {"other": 1}
    node.scheduler.heard("paused", Ping(["paused"]), node.now)
    assert node.settle(waves=1) == {"paused": 1}


def long_map(node):
    node.submit("job", "job")
    node.decide()
    while not (run := node.runs[0]).task.is_divisible:
        node.finish(run, seconds=0.001)
    return run


def test_a_result_of_many_items_that_is_too_large_is_mapped_in_halves():
    node = Node(1, GB)
    run = long_map(node)
    assert node.scheduler.place_result(run.worker, 600 * MB) is None
    node.decide()
    start, stop = run.task.span
    assert [each.task.span for each in node.runs if each.task.kind == "map"] == [(start, (start + stop) // 2)]


def test_a_task_of_many_items_that_outgrows_the_node_leaves_no_estimate():
    node = Node(1, GB)
    run, usual = long_map(node), node.scheduler.jobs["job"].worker_bytes
    node.scheduler.measured(run.worker, 2 * GB)
    node.decide()
    assert (node.scheduler.jobs["job"].may_map, node.scheduler.jobs["job"].worker_bytes) == (True, usual)


def test_slow_items_are_not_charged_for_what_a_merge_has_needed():
    node, slow = Node(4, 10 * GB), {(4, 5), (5, 6), (6, 7)}
    node.submit("job", "job", count=16)
    node.decide()
    while run := next((run for run in node.runs if run.task.span not in slow), None):
        if run.task.span == (0, 2):
            node.scheduler.measured(run.worker, 3 * GB)
            node.scheduler.measured(run.worker, 0)
        node.runs.remove(run)
        node.scheduler.task_done(run.task, run.worker, Form(8), 1.0, node.now)
        node.decide()
    assert node.scheduler.jobs["job"].folding.done() == [(0, 4), (7, 16)]


def test_operands_that_leave_no_room_for_their_merge_go_to_disk():
    node = Node(3, 10 * GB)
    node.submit("job", "job", count=3, item_bytes=GB)
    node.decide()
    node.scheduler.jobs["job"].merge_bytes = 5 * GB
    for run in node.runs[:2]:
        node.scheduler.place_result(run.worker, 1500 * MB)
        node.scheduler.task_done(run.task, run.worker, Form(1500 * MB), 1.0, node.now)
    assert any(isinstance(command, Spill) and command.values for command in node.scheduler.decide(node.now + 8))


def test_a_success_ends_a_spell_of_refusals():
    node = Node(1)
    node.submit("job", "job")
    node.decide()
    node.scheduler.jobs["job"].refused_at = node.now
    node.finish(node.runs[0])
    assert node.scheduler.jobs["job"].refused_at == float("inf")


def test_pages_are_fetched_ahead_only_into_free_memory():
    scheduler, fetched = Scheduler(8, 500 * MB), 0
    for job in map(str, range(12)):
        scheduler.heard("driver", Admit(job, 64, [], 1, 8 * MB, 0, b""), 0)
        scheduler.heard("driver", Orders(job, 1, [(0, 64)], [], None, RetryPlan(), None), 0)
    for _ in range(3):
        for page in [command for command in scheduler.decide(0) if isinstance(command, FetchPage)]:
            fetched += scheduler.fetched(page.job, page.value, 8 * MB)
    assert fetched >= 12
    assert scheduler.budget.used_bytes() <= scheduler.usable


def test_a_whole_round_fetches_a_bounded_number_of_pieces_at_once_and_the_shortest_first():
    scheduler, spans = Scheduler(2, GB), [(512, 1024), *((item, item + 1) for item in range(512))]
    plan = Round(1, 0, 1, [], 1.0, inbound=[Flow(span, 1, Peer("other")) for span in spans])
    scheduler.heard("driver", Admit("job", 1024, [], 0, 0, 0, b""), 0)
    scheduler.heard("driver", Orders("job", 1, [], [], None, RetryPlan(), plan), 0)
    fetched = []
    while wave := [command for command in scheduler.decide(0) if isinstance(command, FetchPiece)]:
        assert len(wave) <= 32
        fetched += [each.span for each in wave if scheduler.fetched("job", each.value, 8)]
    assert (sorted(fetched), fetched[-1]) == (sorted(spans), (512, 1024))


def test_orphans_are_not_all_cut_to_the_size_of_one_slow_node():
    loads = [load("slow", 2, unit_s=1.0), *(load(name, 2, unit_s=0.001, free_in_s=1.5) for name in "ab")]
    shares = spread([(0, 8192)], Costs(16384, np.linspace(1, 2, 16384)), loads, 0.001, 1e-6)
    assert tile_exactly(flat(shares), [(0, 8192)])
    assert len(flat(shares)) < 100


def test_rising_priorities_start_at_most_twice_the_usual_number_of_jobs():
    queue, started = JobQueue(), []
    for priority in range(100):
        queue.add(str(priority), Mock(), lambda priority=priority: started.append(priority), priority)
        queue.advance(4)
    assert started == [*range(8)]
    queue.leave("0")
    queue.advance(4)
    assert started[8:] == [99]


@pytest.mark.parametrize(("kind", "delay_s"), [("kill", 2.0), ("terminate_all", 0.1)])
def test_a_large_node_that_restarts_is_awaited_beside_one_that_is_too_small(kind, delay_s):
    scenario = healthy_job(2, 1, 16, 0.5, "even")
    scenario = replace(scenario, nodes=[scenario.nodes[0], replace(scenario.nodes[1], memory=300 * MB)])
    restart = Fault(kind, "map", delay_s, 1.0, (0,), 0, notice_s=30)
    _, coordinator = play(scenario, restart, partial_bytes=120 * MB)
    assert max(member.heard.work.items for member in coordinator.members.values()) == 16


def test_a_terminated_node_waits_one_minute_for_all_its_jobs():
    node = Node(3)
    for job in "abc":
        node.submit(job, "driver", count=2)
    node.settle(waves=2)
    node.scheduler.leave(began := node.now, is_terminated=True)
    while Exit() not in node.scheduler.decide(node.now):
        node.now += 1
        node.scheduler.heard("driver", Ping([*"abc"]), node.now)
    assert LINGER_S <= node.now - began < 1.5 * LINGER_S
