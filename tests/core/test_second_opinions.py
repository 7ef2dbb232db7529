"""In the simulator, an exception earns a stand-in only once another node has tried the item."""

from collections import Counter
from itertools import takewhile

import pytest

from simulator.driver import Driver
from simulator.scale import healthy_job
from simulator.scenario import Fault
from simulator.seeds import try_seed
from simulator.values import Violation
from simulator.workers import Workers
from tests.core.test_verdicts import play
from treefold._engine.core.job.attempts import Attempts
from treefold._engine.core.job.second_opinions import SecondOpinions
from treefold._engine.core.node.folding import Folding


def raising_where(monkeypatch, raises):
    def replaced(workers, spec, task, items):
        def fails(item):
            is_garbled = raises(workers._node.machine.address, item, task)
            workers._node.world.garbled[task.job, item] += [workers._node] * is_garbled
            return is_garbled

        return {*(takewhile if task.doubted else filter)(fails, items)}

    monkeypatch.setattr(Workers, "_replaced", replaced)


def sick(*nodes):
    return Fault("garble_always", "start", 0.0, None, nodes, 0)


@pytest.mark.parametrize("rebalance", [True, False])
@pytest.mark.parametrize("retries", [0, 1, 2])
@pytest.mark.parametrize("nodes", [(0,), (0, 1, 2, 3, 4)], ids=str)
def test_sick_nodes_cost_no_sound_item(nodes, retries, rebalance):
    dead = {3: "raises", 50: "errs", 200: "raises"}
    options = {"on_error": dead, "retries": retries, "rebalance": rebalance, "partial_bytes": 8, "heal_at": 2000}
    world, coordinator = play(healthy_job(6, 2, 300, 1.0, "even"), sick(*nodes), **options)
    assert world.ended["job0"].bad_items == {*dead}
    named = {member.address for member in coordinator.members.values() if coordinator.attempts.note(member)}
    assert named == {f"host{node}" for node in nodes}


def test_the_simulator_sees_a_stand_in_that_had_no_second_opinion(monkeypatch):
    monkeypatch.setattr(SecondOpinions, "_go_on", lambda _, case, now: setattr(case, "is_upheld", True))
    with pytest.raises(Violation, match="needless replacement"):
        play(healthy_job(2, 2, 40, 1.0, "even"), sick(0), on_error={}, partial_bytes=8, heal_at=2000)


@pytest.mark.parametrize(("kind", "seconds"), [("pause", 8), ("pause", 40), ("kill", 30), ("kill", 100)])
def test_the_only_other_node_is_waited_for(kind, seconds):
    away, falls_sick = Fault(kind, "map", 2.0, seconds, (1,), 0), Fault("garble_always", "map", 3.0, None, (0,), 0)
    world, _ = play(healthy_job(2, 2, 100, 1.0, "even"), away, falls_sick, on_error={}, partial_bytes=8, heal_at=2000)
    assert world.ended["job0"].bad_items == set()


@pytest.mark.parametrize("kind", ["pause", "kill"])
@pytest.mark.parametrize("falls_sick", [sick(0), Fault("garble_always", "map", 3.0, None, (0,), 0)])
def test_a_sick_survivor_fails_the_job(kind, falls_sick):
    away = Fault(kind, "map", 2.0, None, (1,), 0)
    _, coordinator = play(
        healthy_job(2, 2, 100, 1.0, "even"), away, falls_sick, on_error={}, partial_bytes=8, heal_at=2000
    )
    assert coordinator.attempts.fatal.is_unsettled


@pytest.mark.parametrize(("survivors", "at", "sick_s"), [(1, 3, 30), (2, 20, 30), (1, 20, 2), (2, 20, 4)])
def test_survivors_that_recover_map_their_failed_items_again(survivors, at, sick_s):
    away = Fault("pause", "map", 2.0, None, (survivors,), 0)
    falls_sick = Fault("garble_always", "map", at, sick_s, (*range(survivors),), 0)
    scenario = healthy_job(survivors + 1, 2, 100 * survivors, 1.0, "even")
    world, coordinator = play(scenario, away, falls_sick, on_error={}, partial_bytes=8, heal_at=2000)
    assert (coordinator.attempts.fatal, world.ended["job0"].bad_items) == (None, set())


@pytest.mark.parametrize("lag_s", [0, 2], ids=["together", "in turn"])
@pytest.mark.parametrize(("at", "lasts_s"), [(0.3, 0.1), (0.3, 3), (0.9, 1), (0.9, 20)])
@pytest.mark.parametrize("nodes", [1, 3])
def test_an_outage_of_all_nodes_costs_no_sound_item(nodes, at, lasts_s, lag_s):
    outage = (Fault("garble_always", "map", at, lasts_s + lag_s * node, (node,), 0) for node in range(nodes))
    dead = {7: "raises", 39: "raises"}
    world, job = play(healthy_job(nodes, 2, 40 * nodes, 0.05, "even"), *outage, on_error=dead, partial_bytes=8)
    assert (job.attempts.fatal, world.ended["job0"].bad_items) == (None, {*dead})
    assert world.garbled


@pytest.mark.parametrize("nodes", [1, 3])
def test_a_job_in_which_every_item_raises_soon_fails(nodes):
    world, job = play(healthy_job(nodes, 2, 200, 0.01, "even"), sick(*range(nodes)), on_error={}, partial_bytes=8)
    assert job.attempts.fatal.is_unsettled and world.clock.now < 30


@pytest.mark.parametrize("away", [(), (1,)], ids=["healthy", "paused"])
def test_a_node_gets_past_more_bad_tasks_than_it_can_hold(away):
    bad, pause = dict.fromkeys(range(290), "raises"), Fault("pause", "start", 0.0, None, away, 0)
    world, _ = play(healthy_job(2, 8, 300, 3.0, "even"), pause, on_error=bad, partial_bytes=8, heal_at=4000)
    assert world.ended["job0"].bad_items == {*bad}


@pytest.mark.parametrize("dead", [range(60), range(40, 100), range(0, 100, 7)], ids=str)
def test_a_sound_survivor_replaces_the_bad_items(dead):
    away, on_error = Fault("pause", "start", 0.0, None, (1,), 0), dict.fromkeys(dead, "raises")
    world, coordinator = play(
        healthy_job(2, 2, 100, 1.0, "even"), away, on_error=on_error, partial_bytes=8, heal_at=2000
    )
    assert (coordinator.attempts.fatal, world.ended["job0"].bad_items) == (None, {*dead})
    assert world.clock.now < 120


def test_a_node_that_the_caller_has_never_reached_is_missed_as_a_witness(monkeypatch):
    def dial_late(self, machine):
        if machine.address == "host1" and self.clock.now < 20:
            return False
        return (yield from dial(self, machine))

    dial = Driver._dial
    monkeypatch.setattr(Driver, "_dial", dial_late)
    world, coordinator = play(healthy_job(2, 1, 40, 0.01, "even"), sick(0), on_error={}, partial_bytes=8, heal_at=2000)
    assert (coordinator.attempts.fatal, world.ended["job0"].bad_items) == (None, set())


def test_bad_items_move_no_piece_and_take_few_tasks_and_no_new_worker(monkeypatch):
    tasks, run = [], Workers.run
    monkeypatch.setattr(Workers, "run", lambda self, *given: (tasks.append((self, *given)), run(self, *given)))
    dead = dict.fromkeys(range(0, 4096, 3), "raises")
    world, coordinator = play(healthy_job(2, 2, 4096, 0.002, "even"), on_error=dead, partial_bytes=8, rebalance=False)
    assert world.ended["job0"].bad_items == {*dead}
    assert len(coordinator.reduction.holders) == 2
    assert len({(node, worker) for node, _, worker in tasks}) == 4
    tries = Counter(task.span for _, task, _ in tasks if task.doubted)
    assert 0 < len(tries) < len(dead) / 10 and max(tries.values()) == 2


def test_items_find_their_nodes_where_no_node_can_map_them_all(monkeypatch):
    raising_where(monkeypatch, lambda address, item, _: address == f"host{item % 2}")
    world, _ = play(healthy_job(2, 2, 200, 0.01, "even"), on_error={}, partial_bytes=8, heal_at=2000)
    assert world.ended["job0"].bad_items == set()


def test_an_item_that_returns_only_when_its_value_is_dropped_does_not_go_round_for_ever(monkeypatch):
    raising_where(monkeypatch, lambda _, item, task: item == 7 and not task.doubted)
    world, _ = play(healthy_job(3, 2, 60, 0.1, "even"), on_error={}, partial_bytes=8, heal_at=2000)
    assert world.ended["job0"].bad_items == {7}


def test_an_error_comes_while_nodes_keep_going_silent():
    silences = [Fault("pause", "map", 4.0 * node - 7, None, (node,), 0) for node in range(2, 24)]
    world, coordinator = play(healthy_job(24, 1, 4800, 1.0, "even"), *silences, bad_item=("errs", 3), partial_bytes=8)
    assert coordinator.attempts.fatal.failure.span == (3, 4)
    assert world.clock.now < 60


def test_a_third_opinion_does_not_wait_for_a_busy_node(monkeypatch):
    next_map = Folding.next_map
    monkeypatch.setattr(
        Folding, "next_map", lambda self, *given: None if "host2" in self.evidence.maker else next_map(self, *given)
    )
    dead = dict.fromkeys((item for item in range(96) if item % 32), "raises")
    world, _ = play(healthy_job(3, 1, 96, 0.1, "even"), on_error=dead, partial_bytes=8)
    assert world.ended["job0"].bad_items == {*dead}


def test_a_verdict_names_its_wait_and_the_simulator_sees_one_that_does_not(monkeypatch):
    def play_a_long_wait():
        away = Fault("pause", "map", 20.0, 400, (1,), 0)
        return play(healthy_job(2, 1, 100, 1.0, "even"), away, on_error={60: "errs"}, partial_bytes=8)

    monkeypatch.setattr("treefold._engine.core.job.census.ABSENCE_S", 500)
    world, _ = play_a_long_wait()
    assert world.ended["job0"].bad_items == {60}
    monkeypatch.setattr(Attempts, "awaits_a_node", False)
    with pytest.raises(Violation, match="without an owner"):
        play_a_long_wait()


@pytest.mark.parametrize("seed", [275006073, 75006088, 275000009, 8000247])
def test_a_survivor_is_proved_sound_by_an_item_that_is_held_back_or_still_to_come(seed):
    assert not try_seed(seed)


def test_a_sick_node_does_not_fail_the_job_while_a_witness_is_fetching_the_inputs():
    assert not try_seed(462058877)


def test_a_node_that_has_forgotten_the_job_leaves_a_probed_item_alone():
    assert not try_seed(120088285)


def test_probes_do_not_keep_the_last_section_from_being_dealt():
    assert not try_seed(308000036)


@pytest.mark.parametrize("item_s", [1e-5, 1e-3])
def test_two_survivors_find_the_only_sound_item(item_s):
    for sound in range(0, 40, 3):
        bad = {item: "raises" for item in range(40) if item != sound}
        away = Fault("pause", "start", 0.0, None, (2,), 0)
        world, job = play(healthy_job(3, 1, 40, item_s, "even"), away, on_error=bad, partial_bytes=8, heal_at=2000)
        assert (job.attempts.fatal, world.ended["job0"].bad_items) == (None, {*bad})


@pytest.mark.parametrize("count", [800, 799], ids=["OSError", "FileNotFoundError"])
def test_only_the_first_items_with_a_retried_error_leave_their_nodes(count):
    missing = dict.fromkeys(range(7, count, 20), "errs")
    options = {"on_error": missing, "rebalance": False, "partial_bytes": 8, "heal_at": 2000}
    world, coordinator = play(healthy_job(4, 2, count, 1.0, "even"), **options)
    assert world.ended["job0"].bad_items == {*missing}
    assert len(coordinator.attempts.verdicts) <= 8
