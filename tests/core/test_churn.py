"""Jobs on nodes that keep failing, on a slow link, and without their caller, in the simulator."""

from dataclasses import replace

import pytest

from simulator import churn, stripes
from simulator.churn import Trial
from simulator.scale import healthy_job
from simulator.scenario import FIRST_WITH_CHURN, MB, Churn, Fault
from simulator.seeds import try_seed
from simulator.world import World
from treefold._engine.core.job.relays import Relays
from treefold._engine.core.job.standing import Cause

LIGHT = Trial(nodes=4, items=320, partial_mb=1, model_mb=1)


def play(*faults, nodes=4, items=32, partial_bytes=40 * MB, **job):
    scenario = healthy_job(nodes, 2, items, 1.0, "even")
    jobs = [replace(scenario.jobs[0], partial_bytes=partial_bytes, **job)]
    world = World(replace(scenario, jobs=jobs, faults=list(faults), link_rate=125e6, heal_at=900))
    world.run_jobs()
    members = list(world.ended["job0"].coordinator.members.values())
    return world.clock.now, members, sum(member.heard.work.items for member in members) - items


@pytest.mark.parametrize("first", [0, 8])
def test_seeds_with_churn_keep_every_promise(first):
    assert not [*filter(None, map(try_seed, range(FIRST_WITH_CHURN + first, FIRST_WITH_CHURN + first + 8)))]


@pytest.mark.parametrize("kind", ["striped", "whole"])
def test_a_job_ends_on_nodes_that_each_live_for_half_of_it(kind):
    figures = churn.play(replace(LIGHT, life=20, kind=kind))
    assert figures["outcome"] == "right" and figures["losses"] > 2 * LIGHT.nodes
    assert figures["wall_s"] < 2 * figures["ideal_s"]


@pytest.mark.parametrize(
    "losses",
    [{"life": 80}, {"life": 60, "notice": 30, "items": 480, "item_s": 2}, {"life": 40, "lasting": 4, "checkpoint": 1}],
)
def test_a_job_ends_if_a_node_goes_in_every_three_transfers_of_its_result(losses):
    figures = churn.play(Trial(gbit=0.025, partial_mb=10, model_mb=0.5, limit_s=250, **losses))
    assert figures["outcome"] == "right"


def test_a_job_ends_on_nodes_that_outlive_neither_their_spans_nor_forty_transfers():
    trial = Trial(nodes=2, items=1024, item_s=0.27, model_mb=1, partial_mb=1, gbit=0.02, life=12, limit_s=250)
    assert churn.play(trial)["outcome"] == "right"


@pytest.mark.parametrize(("measured_mb_s", "life"), [(0.15, 15), (0.03, 12)])
def test_a_job_ends_on_short_lived_nodes_though_its_broadcast_was_starved(monkeypatch, measured_mb_s, life):
    monkeypatch.setattr(Relays, "link_rate", measured_mb_s * MB)  # of 2.5
    trial = replace(LIGHT, nodes=3, items=384, item_s=0.25, shape="even", gbit=0.02, life=life, limit_s=60)
    assert churn.play(trial)["outcome"] == "right"


def test_a_further_loss_costs_little_of_what_was_mapped_before_the_first():
    figures = churn.play(replace(LIGHT, life=240, items=800, item_s=2))
    assert figures["outcome"] == "right" and figures["losses"] == 3
    assert figures["most_at_risk_s"] < 30


def test_a_retry_does_not_keep_going_to_the_node_whose_time_is_nearly_up():
    """Every 20 s the oldest goes. An item takes 30 s, and has crashed on the one node that lasts."""
    scenario, crash = healthy_job(8, 2, 16, 30.0, "even", seed=1), Fault("crash_map", "start", 0, None, (0,), 0)
    jobs = [replace(scenario.jobs[0], partial_bytes=8)]
    world = World(replace(scenario, jobs=jobs, faults=[crash], churn=Churn(140, lasting=1), heal_at=200))
    world.run_jobs()
    assert world.clock.now < 4 * 30


def test_an_item_that_was_lost_twice_goes_to_the_youngest_node():
    figures = churn.play(Trial(nodes=4, items=4, item_s=4, shape="even", model_mb=0.01, partial_mb=0.01, life=9))
    assert figures["outcome"] == "right" and figures["wall_s"] < 20


def test_a_job_that_losses_outrun_says_so():
    figures = churn.play(replace(LIGHT, life=20, items=8, item_s=30))
    assert "nodes are lost faster than the job advances" in figures["outcome"]


def test_losses_outrun_no_job_while_one_node_lasts():
    figures = churn.play(replace(LIGHT, life=20, items=4, item_s=130, lasting=1, shape="even", limit_s=900))
    assert figures["outcome"] == "right"


@pytest.mark.parametrize("kind", ["striped", "whole"])
@pytest.mark.parametrize("slowdown", [200, 5000])
@pytest.mark.parametrize("victim", [0, 3])
def test_a_slow_link_holds_up_no_round(kind, slowdown, victim):
    seconds, members, _ = play(Fault("slow_link", "map", 2, None, (victim,), 0, slowdown=slowdown), kind=kind)
    assert seconds < 30
    assert "its link carried only" in members[victim].reason


@pytest.mark.parametrize(
    ("kind", "nodes", "victims"),
    [
        ("striped", 2, (0,)),
        ("striped", 2, (1,)),
        ("gathered", 4, (1, 2)),
        ("striped", 4, (0, 1, 3)),
        ("whole", 4, (0, 1, 3)),
    ],
)
def test_a_round_does_without_slow_links_however_many_they_are(kind, nodes, victims):
    """One partial would take 1,700 s on such a link."""
    crawls = Fault("slow_link", "map", 0.5, None, victims, 0, slowdown=5000)
    assert play(crawls, nodes=nodes, items=8, kind=kind)[0] < 100 * len(victims)


@pytest.mark.parametrize(("victims", "rebalance"), [((0, 2), False), ((1, 2), True)])
def test_the_only_sound_link_does_not_wait_for_slow_relays(victims, rebalance):
    crawls = Fault("slow_link", "start", 0, None, victims, 0, slowdown=5000)
    assert play(crawls, nodes=3, items=6, buffer_sizes=[40 * MB], rebalance=rebalance)[0] < 300


def test_a_slow_link_is_waited_for_if_its_items_would_take_longer():
    _, members, again = play(Fault("slow_link", "map", 2, None, (1,), 0, slowdown=50), items=512)
    assert not again and [member.role == "slow" for member in members] == [False, True, False, False]


def test_no_guess_is_made_if_every_node_crawls_to_the_driver(monkeypatch):
    monkeypatch.setattr(stripes, "BATCHES", 40)  # so that chunks reach the driver early in the round
    _, members, again = play(Fault("slow_link", "map", 0.5, None, (0, 1, 2), 0, slowdown=500), nodes=3, items=6)
    assert not again and not any(member.past_causes for member in members)


def test_no_node_is_blamed_if_all_links_are_slow():
    _, members, again = play(Fault("slow_link", "map", 2, None, (0, 1, 2, 3), 0, slowdown=200))
    assert not again and all(member.role != "slow" for member in members)


@pytest.mark.parametrize("on_error", [None, dict.fromkeys(range(5, 128, 16), "raises")])
@pytest.mark.parametrize("kind", ["striped", "whole", "gathered"])
def test_nodes_hand_over_while_their_caller_is_cut_off(kind, on_error):
    """The simulator raises if a stand-in that the caller never heard of is missing from `bad_items`."""
    away, leave = Fault("cut_driver", "map", 4, 40, (), 0), Fault("terminate", "map", 20, None, (1, 2, 3), 0, 10)
    _, members, _ = play(away, leave, items=128, partial_bytes=MB, kind=kind, on_error=on_error)
    assert on_error or members[0].heard.work.items == 32


def test_a_node_that_kept_restarting_is_used_again_once_it_lasts():
    kills = [Fault("kill", "start", at, 1, (0,), 0) for at in (1, 4, 7)]
    _, members, _ = play(*kills, nodes=2, items=120, partial_bytes=8)
    assert Cause.RESTARTING in members[-1].past_causes and members[-1].heard.work.items > 20


def test_a_caller_waits_out_a_partition_of_any_length():
    assert play(Fault("cut_driver", "map", 2, 800, (), 0))[0] > 800


def test_a_caller_waits_for_a_node_that_has_restarted_behind_a_partition():
    killed, cut = Fault("kill", "map", 2, 20, (0,), 0), Fault("cut_driver", "map", 10, 400, (), 0)
    assert play(killed, cut, nodes=1)[0] > 400


@pytest.mark.parametrize(("slow", "most_s"), [("node", 60), ("caller", 1.1 * 420)])
def test_a_lone_flow_that_crawls_is_tried_from_one_other_node(slow, most_s):
    """The result takes 420 s on the slow link, and nothing shows at which end that is."""
    scenario = healthy_job(3, 1, 1, 1.0, "even")
    job = replace(scenario.jobs[0], buffer_sizes=[1000], partial_bytes=40 * MB, kind="whole")
    world = World(replace(scenario, jobs=[job], link_rate=125e6))
    world.start()
    world.clock.run(0.5)
    members = world.drivers[0].runs["job0"].coordinator.members.values()
    (holder,) = (world.hosts[member.id] for member in members if member.ordered.wanted)
    (holder if slow == "node" else world.drivers[0]).machine.link_slowdown = 1250
    world.scenario.faults.append(Fault("slow_link", "start", 0, None, (), 0))  # or no item may be mapped twice
    world.clock.run(most_s, until=world.all_ended)
    assert world.all_ended() and sum(member.heard.work.items for member in members) == 2
    assert [member.id for member in members if member.reason] == [holder.id] * (slow == "node")


@pytest.mark.parametrize(
    "seed",
    [
        8000402,
        25000437,
        125004162,
        150000383,
        200002646,
        300004414,
        400001312,
        408060370,
        425000500,
        425000802,
        450002936,
        450070043,
        475070039,
        500000227,
        550001921,
        108002392,
        600001917,
    ],
)
def test_seeds_that_once_failed_keep_every_promise(seed):
    assert try_seed(seed) == ""
