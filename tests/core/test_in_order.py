"""The goals of `imap`, in the simulator."""

from dataclasses import replace

import pytest

from simulator.scale import healthy_job
from simulator.scenario import BAD_ITEMS, FIRST_WITH_IMAP, KB, MB, Fault, SectionsSpec
from simulator.seeds import try_seed
from simulator.values import Violation
from simulator.world import World
from treefold._engine.core.job import in_order
from treefold._engine.core.job.direct_runs import MOST_PULLS, DirectRuns, PullRun

NODES, WORKERS, ITEMS = 3, 2, 200


def play(sleep_s=0.0, faults=(), link_rate=1e10, **changes):
    scenario, body_s = healthy_job(NODES, WORKERS, ITEMS, 0.1, "even"), [0.001] * ITEMS
    body_s[20] += sleep_s
    changes = {"buffer_sizes": [KB], "partial_bytes": 32 * MB, "kind": "whole"} | changes
    job = replace(scenario.jobs[0], sections=SectionsSpec(body_s=body_s), **changes)
    (world := World(replace(scenario, jobs=[job], link_rate=link_rate, faults=[*faults], heal_at=1e3))).run_jobs()
    return world.sections["job0"], world.ended["job0"].coordinator


@pytest.mark.parametrize("first", [0, 8])
def test_seeds_with_imap_keep_every_promise(first):
    assert not [*filter(None, map(try_seed, range(FIRST_WITH_IMAP + first, FIRST_WITH_IMAP + first + 8)))]


def test_a_loop_that_sleeps_for_minutes_stops_the_map_and_is_no_stall():
    loop, coordinator = play(sleep_s=700)
    assert loop.is_complete
    assert loop.most_ahead == NODES * in_order.NODES_BYTES // (32 * MB)
    assert not any(member.past_causes for member in coordinator.members.values())


@pytest.mark.parametrize("fault", ["kill", "pause", "partition", "drain"])
@pytest.mark.parametrize("kind", BAD_ITEMS)
def test_an_error_keeps_its_place_although_a_node_with_earlier_values_is_lost(kind, fault):
    loop, coordinator = play(10, [Fault(fault, "map", 5, None, (1,), 0, notice_s=30)], bad_item=(kind, 40))
    assert loop.taken == coordinator.attempts.fatal.failure.span[0] == 40
    assert not all(member.live for member in coordinator.members.values())


def test_the_map_runs_further_ahead_to_prove_the_survivors_sound():
    bad = dict.fromkeys(range(40), "raises")
    loop, _ = play(faults=[Fault("kill", "map", 0, None, (1,), 0)], on_error=bad, partial_bytes=KB)
    assert loop.is_complete


def test_a_long_run_of_bad_items_is_passed_in_ever_longer_runs():
    scenario, away = healthy_job(3, 1, 1000, 1e-4, "even"), Fault("pause", "start", 0, None, (2,), 0)
    bad, loop = dict.fromkeys(range(600), "raises"), SectionsSpec(body_s=[1e-5] * 1000)
    job = replace(scenario.jobs[0], sections=loop, on_error=bad, buffer_sizes=[KB], partial_bytes=8, kind="whole")
    (world := World(replace(scenario, jobs=[job], faults=[away], heal_at=1e3))).run_jobs()
    assert world.sections["job0"].is_complete


def test_a_caller_that_takes_every_run_is_found(monkeypatch):
    monkeypatch.setattr(in_order, "CALLERS_BYTES", 1 << 60)
    with pytest.raises(Violation, match="unbounded"):
        play(sleep_s=5)


def test_runs_need_no_round_on_quick_links():
    loop, coordinator = play()
    assert loop.is_complete
    assert not coordinator.reduction.rounds


def test_rounds_bring_the_runs_that_take_long():
    loop, coordinator = play(link_rate=10 * MB)
    assert loop.is_complete
    assert coordinator.reduction.rounds == ITEMS


def test_the_values_that_wait_for_the_loop_stay_off_the_disk():
    _, coordinator = play(sleep_s=60, partial_bytes=8 * MB)
    assert not any(member.heard.work.spilled_bytes for member in coordinator.members.values())


def test_a_round_is_not_begun_again_while_pulls_that_were_given_up_fill_a_slow_link():
    scenario = healthy_job(8, 8, 128, 0.01, "even")
    changes = {"buffer_sizes": [100], "partial_bytes": 5 * KB, "kind": "whole"}
    job = replace(scenario.jobs[0], sections=SectionsSpec(body_s=[0.001] * 128), **changes)
    (world := World(replace(scenario, jobs=[job], link_rate=10 * KB))).run_jobs()
    rounds = world.sections["job0"].rounds
    assert len(rounds) == len(set(rounds)) > 0


@pytest.mark.parametrize(("delivered_between", "pauses_s"), [(0, [0.5, 2, 8]), (2 * MOST_PULLS, [0.5, 0.5, 0.5])])
def test_rounds_take_over_for_long_only_if_pulls_keep_breaking(delivered_between, pauses_s):
    direct, now = DirectRuns(roster=None, pieces=None), 0.0
    for pause_s in pauses_s:
        direct.pulls[0, 1] = pull = PullRun((0, 1), {}, {}, now)
        direct.broke(pull, now)
        now += pause_s
        assert direct.has_room(0.0, now) and not direct.has_room(0.0, now - 0.1)
        direct.delivered += delivered_between
