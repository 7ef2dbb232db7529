"""In the simulator, what a late node's failure, a witness's stall and a forgotten success count for."""

from dataclasses import replace

import pytest

from simulator.scale import healthy_job, in_sections
from simulator.scenario import Fault
from simulator.seeds import try_seed
from simulator.workers import Workers
from tests.core.test_second_opinions import raising_where
from tests.core.test_verdicts import blamed, play


def tries_at(monkeypatch, item, strike=lambda workers, task, tries: None):
    """The address of each. `strike` is called as it begins."""
    tries, compute = [], Workers._compute

    def note(workers, worker, spec, operands):
        task = worker.task
        if task.kind == "map" and item in (task.doubted.items() if task.doubted else range(*task.span)):
            tries.append(workers._node.machine.address)
            strike(workers, task, tries)
        compute(workers, worker, spec, operands)

    monkeypatch.setattr(Workers, "_compute", note)
    return tries


def with_late_nodes():
    """The first node has begun all the items when three others come."""
    scenario = healthy_job(4, 4, 4, 1.0, "even")
    return replace(scenario, nodes=[scenario.nodes[0], *[replace(scenario.nodes[0], joins_at=0.5)] * 3])


@pytest.mark.parametrize("kind", ["crashes", "errs"])
@pytest.mark.parametrize("retries", [1, 2, 5])
def test_a_try_on_a_node_that_came_too_late_for_other_items_counts(monkeypatch, retries, kind):
    tries = tries_at(monkeypatch, 3)
    _, coordinator = play(with_late_nodes(), bad_item=(kind, 3), retries=retries, partial_bytes=8)
    assert coordinator.attempts.fatal
    assert (len(tries), len({*tries})) == (retries + 1, min(retries + 1, 4))


@pytest.mark.parametrize("retries", [2, 5])
def test_a_late_node_is_not_blamed_for_an_item_that_failed_on_a_working_one_too(monkeypatch, retries):
    tries = tries_at(monkeypatch, 3, lambda workers, _, tries: workers.doomed.extend(["map"] * (len(tries) <= retries)))
    _, coordinator = play(with_late_nodes(), retries=retries, partial_bytes=8)
    assert (len(tries), coordinator.attempts.fatal, blamed(coordinator)) == (retries + 1, None, {})


@pytest.mark.parametrize("retries", [1, 2])
def test_late_nodes_that_are_sick_use_up_no_retry(monkeypatch, retries):
    tries = tries_at(monkeypatch, 3, lambda workers, _, tries: workers.doomed.extend(["map"] * (len(tries) == 1)))
    sick = Fault("crash_always", "start", 0.48, None, (1, 2, 3), 0)
    _, coordinator = play(with_late_nodes(), sick, retries=retries, partial_bytes=8)
    assert not coordinator.attempts.fatal
    assert len(tries) > retries + 1


@pytest.mark.parametrize(("nodes", "stalls"), [(2, 1), (3, 3)])
def test_a_stall_of_a_witness_is_no_second_opinion(monkeypatch, nodes, stalls):
    def hang(workers, task, tries):
        if task.doubted and len(tries) <= 1 + stalls:
            workers.hanging.append("map")

    tries = tries_at(monkeypatch, 512, hang)
    raising_where(monkeypatch, lambda address, item, _: item == 513 or (item, address) == (512, "host0"))
    options = {"on_error": {}, "retries": 1, "rebalance": False, "partial_bytes": 8, "heal_at": 2000}
    world, _ = play(healthy_job(nodes, 2, 4096, 0.002, "even"), **options)
    assert world.ended["job0"].bad_items == {513}
    assert len(tries) > 1 + stalls


def test_a_success_still_counts_once_every_node_has_dropped_the_job():
    scenario = in_sections(healthy_job(2, 1, 8, 1.0, "even"), 1)
    world, coordinator = play(
        scenario, Fault("pause_and_reset_driver", "map", 4.3, 15, (0, 1), 0), on_error={7: "crashes"}, partial_bytes=8
    )
    assert not coordinator.attempts.fatal
    assert world.ended["job0"].bad_items == {7}


@pytest.mark.parametrize("seed", [350002374, 575002472, 700000272])
def test_seeds_that_once_failed_keep_every_promise(seed):
    assert try_seed(seed) == ""


@pytest.mark.parametrize("passing", [{0}, {3}, {0, 1, 3}, {0, 2, 3}], ids=str)
@pytest.mark.parametrize("nodes", [2, 3])
def test_sick_nodes_do_not_use_up_the_retries_before_the_first_success(monkeypatch, nodes, passing):
    compute, struck = Workers._compute, set()

    def fail_at_once(workers, worker, spec, operands):
        is_sick, item = workers._node.machine.address != "host0", worker.task.span[0]
        if is_sick or item in passing - struck:
            struck.update([item] * (not is_sick))
            worker.item = item
            workers._node.after(0.01, workers._raised, worker, b"an OSError")
        else:
            compute(workers, worker, spec, operands)

    monkeypatch.setattr(Workers, "_compute", fail_at_once)
    _, coordinator = play(healthy_job(nodes, 2, 4, 5.0, "even"), Fault("pause", "start", 0, 0, (), 0), partial_bytes=8)
    assert not coordinator.attempts.fatal and struck == passing


@pytest.mark.parametrize("kind", ["pause", "pause_driver"])
@pytest.mark.parametrize("at", [4.0, 4.5, 5.0, 5.5])
def test_a_last_chance_does_not_hide_that_all_nodes_are_sick(monkeypatch, kind, at):
    monkeypatch.setattr("treefold._engine.core.job.attempts.OUTAGE_S", 5.0)
    faults = Fault("raise_always", "map", 0.1, None, (0,), 0), Fault(kind, "map", at, 1.5, (0,), 0)
    _, coordinator = play(healthy_job(1, 1, 16, 0.02, "even"), *faults, partial_bytes=8)
    assert coordinator.attempts.fatal and coordinator.attempts.are_all_nodes_sick


@pytest.mark.parametrize(("sick", "lasts_s", "bad"), [("all", 10, set()), ("witness", 1000, {7})])
def test_a_success_before_a_witness_broke_down_does_not_speak_for_it(monkeypatch, sick, lasts_s, bad):
    compute, first = Workers._compute, []

    def err_after_item_7(workers, worker, spec, operands):
        node, task = workers._node, worker.task
        if first and task.kind == "map" and node.clock.now < first[1] + lasts_s and (sick == "all" or node != first[0]):
            worker.item = task.span[0]
            node.after(0.1, workers._raised, worker, b"an OSError")
        elif not first and task.kind == "map" and task.span == (7, 8):
            node.after(
                5, lambda: (first.extend([node, node.clock.now, task]), compute(workers, worker, spec, operands))
            )
        else:
            compute(workers, worker, spec, operands)

    monkeypatch.setattr(Workers, "_compute", err_after_item_7)
    raising_where(monkeypatch, lambda _, item, task: item in bad or task in first[2:])
    world, coordinator = play(
        healthy_job(2, 1, 8, 1.0, "even"),
        Fault("pause", "start", 0, 0, (), 0),
        on_error=dict.fromkeys(bad, "raises"),
        partial_bytes=8,
    )
    assert (coordinator.attempts.fatal, world.ended["job0"].bad_items) == (None, bad)
