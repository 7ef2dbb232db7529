"""Chosen scenarios in the simulator, for costs that the promises do not bound and for cases that seeds seldom draw."""

import itertools
from collections import Counter
from dataclasses import replace

import pytest

from simulator.broadcast import Broadcast, tree_bytes
from simulator.scale import healthy_job
from simulator.scenario import MB, Fault
from simulator.values import Violation
from simulator.world import World
from treefold._driver.reporting import Tally, report
from treefold._engine.core.job.link_watch import LinkWatch
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import DRIVER
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.timings import FLAP_S


def play(scenario, *faults, heal_at=600, **job):
    world = World(replace(scenario, jobs=[replace(scenario.jobs[0], **job)], faults=list(faults), heal_at=heal_at))
    world.run_jobs()
    return world, world.ended["job0"].coordinator


def mapped(coordinator):
    return [member.heard.status.work.items for member in coordinator.members.values()]


def test_large_items_cross_the_drivers_link_once():
    scenario = replace(healthy_job(16, 2, 100, 0.5, "noisy"), link_rate=125e6)
    world, _ = play(scenario, partial_bytes=MB, page_items=1, page_bytes=100 * MB)
    assert world.clock.now < 1.1 * 100 * 100 * MB / scenario.link_rate


def fetch_through_resets(nodes, period_s):
    """Four items, which take 16 s to send, on five nodes. The links to the first few are reset for 0.3 s at a time."""

    def reset():
        for number, link in enumerate(links):
            world.clock.after(0.01 * number, firewall, link, 0.3)
        world.clock.after(period_s, world.while_jobs_run, reset)

    def firewall(link, refuses_s):
        def reconnect():
            driver.links[link.node.id] = link
            driver._adopt(link)

        driver._forget(link)
        world.clock.after(refuses_s, world.while_jobs_run, reconnect)

    def begin():
        links.extend(list(driver.links.values())[:nodes])
        reset()

    scenario = replace(healthy_job(5, 2, 4, 0.01, "even"), link_rate=2.5 * MB, heal_at=600)
    spec = replace(scenario.jobs[0], buffer_sizes=[1000], partial_bytes=8, page_items=1, page_bytes=10 * MB)
    world, links = World(replace(scenario, jobs=[spec])), []
    (driver,) = world.drivers.values()
    world.clock.after(3, begin)
    world.run_jobs()
    return world.ended["job0"].coordinator.members, links, world.clock.now


@pytest.mark.parametrize("period_s", [3, FLAP_S + 0.5])
def test_resets_that_look_like_the_end_of_every_node_do_not_move_items_that_are_on_their_way(period_s):
    members, _, took_s = fetch_through_resets(5, period_s)
    assert not any(member.spares for member in members.values())
    assert took_s < 1.25 * 16


def test_a_node_whose_link_alone_keeps_being_reset_loses_the_items_that_it_awaits():
    members, (link,), _ = fetch_through_resets(1, 0.6)
    assert Cause.FLAPPING in members[link.node.id].past_causes
    assert not members[link.node.id].heard.work.items


def test_a_long_item_that_was_raced_in_vain_splits_no_piece():
    costs = [0, 5, 9, *(9 + 0.1 * item for item in range(1, 7))]
    _, coordinator = play(healthy_job(2, 1, 8, 0.1, "even"), elapsed_s=costs, rebalance=False, speculate=True)
    assert sum(mapped(coordinator)) > 8
    assert list(coordinator.reduction.holders) == [(0, 4), (4, 8)]


def test_merges_that_hang_in_a_round_are_done_elsewhere():
    hang = Fault("hang_merge", "round", 0.0, None, (1, 2, 3), 0)
    world, coordinator = play(healthy_job(4, 1, 4, 0.1, "even"), hang, kind="whole")
    assert coordinator.reduction.rounds > 1
    assert mapped(coordinator) == [1, 1, 1, 1]
    assert world.clock.now < 100


def test_only_a_lost_nodes_items_are_mapped_again_and_by_all_survivors():
    kill = Fault("kill", "map", 1.5, None, (5,), 0)
    _, coordinator = play(healthy_job(9, 2, 9 * 32, 0.1, "even"), kill, rebalance=False)
    counts = mapped(coordinator)
    assert counts[:5] + counts[6:] == [36] * 8


def causes(coordinator):
    return [member.cause for member in coordinator.members.values()]


def test_a_long_item_is_left_alone():
    costs = [0, 3000, *(3000 + 0.1 * item for item in range(1, 8))]
    world, _ = play(healthy_job(2, 1, 8, 0.1, "even"), heal_at=4000, elapsed_s=costs)
    assert world.clock.now < 3005


def test_a_busy_item_is_stopped_once_the_rest_are_done_and_then_allowed_twice_as_long():
    costs = [0, *(700 + 0.01 * item for item in range(200))]
    world, _ = play(healthy_job(2, 1, 200, 0.1, "even"), heal_at=4000, elapsed_s=costs, partial_bytes=8)
    assert 600 + 700 < world.clock.now < 600 + 700 + 10


@pytest.mark.parametrize("item_s", [0.1, 0.001], ids=["alone", "in_a_task_of_many"])
def test_items_that_wait_behind_a_spinning_one_do_not_put_off_its_stop(monkeypatch, item_s):
    sampled = Scheduler.sampled
    monkeypatch.setattr(Scheduler, "sampled", lambda self, worker, item, _, now: sampled(self, worker, item, now, now))
    spin = Fault("hang_map", "map", 50 * item_s, None, (0,), 0)
    world, _ = play(healthy_job(2, 1, 512, item_s, "even"), spin, heal_at=4000, partial_bytes=8, rebalance=False)
    assert 600 < world.clock.now < 640


def test_copies_that_hang_together_do_not_double_each_others_allowance():
    hang = Fault("hang_map", "start", 0.0, None, (0, 1, 2, 3), 0)
    world, _ = play(healthy_job(4, 1, 1, 0.1, "even"), hang, heal_at=4000, speculate=True, partial_bytes=8)
    assert 600 < world.clock.now < 650


def test_an_item_that_hangs_again_after_a_stop_is_allowed_twice_as_long():
    hang = Fault("hang_map", "start", 0.0, None, (0, 1), 0)
    world, _ = play(healthy_job(3, 1, 1, 0.1, "even"), hang, heal_at=4000)
    assert 600 + 1200 < world.clock.now < 600 + 1200 + 10


@pytest.mark.parametrize("nodes", [1, 3])
def test_an_idle_item_is_stopped_after_thirty_seconds_even_with_no_retries(nodes):
    hang = Fault("hang_map", "map", 0.25, None, (0,), 0)
    world, coordinator = play(healthy_job(nodes, 1, 8 * nodes, 0.1, "even"), hang, retries=0, partial_bytes=8)
    assert 30 < world.clock.now < 35
    assert causes(coordinator) == [None] * nodes


def test_a_node_whose_worker_cannot_be_stopped_counts_as_lost():
    stuck = Fault("unkillable", "map", 0.25, None, (1,), 0)
    world, coordinator = play(healthy_job(3, 1, 24, 0.1, "even"), stuck, partial_bytes=8)
    assert 40 < world.clock.now < 47
    assert causes(coordinator) == [None, Cause.UNSTOPPABLE, None]


def test_nodes_that_lose_all_their_workers_once_stay_in_the_job():
    faults = [Fault("crash_always", "map", 0.35, 0.1, (0, 1, 2), 0)]
    _, coordinator = play(healthy_job(4, 8, 512, 0.2, "even"), *faults, partial_bytes=8)
    assert sum(member.heard.work.crashes for member in coordinator.members.values()) >= 24
    assert causes(coordinator) == [None] * 4


def test_idle_nodes_that_fall_sick_do_not_convict_an_item():
    """Item 0 is long, so the others have finished, and look well, when it fails."""
    sick = Fault("crash_always", "map", 1.0, None, (0, 1, 2, 3, 4, 5, 6), 0)
    costs = [0, 1.5, *(3 + 0.01 * item for item in range(15))]
    world, coordinator = play(healthy_job(8, 1, 16, 0.1, "even"), sick, elapsed_s=costs, rebalance=False)
    assert len({mishap.node for mishap in world.mishaps["job0"]}) > 3
    assert causes(coordinator)[-1] is None


def test_when_the_only_node_moves_no_data_the_job_fails_by_name():
    with pytest.raises(Violation, match=r"NoProgress.*host0 answers, but fetching the result"):
        play(healthy_job(1, 1, 4, 0.1, "even"), Fault("gray_out", "map", 0.0, None, (0,), 0))


def test_a_brief_outage_on_most_nodes_costs_none_its_place():
    outage = Fault("raise_always", "map", 3.0, 3.0, tuple(range(1, 8)), 0)
    world, coordinator = play(healthy_job(8, 4, 8 * 1024, 0.1, "noisy"), outage, partial_bytes=8)
    assert len(world.mishaps["job0"]) > 7 * 3
    assert causes(coordinator) == [None] * 8


@pytest.mark.parametrize(("partial_bytes", "is_whole"), [(400 * MB, True), (8, False)])
def test_a_crash_does_not_split_a_large_piece(partial_bytes, is_whole):
    crash = Fault("crash_always", "map", 1.0, 0.02, (1,), 0)
    scenario = healthy_job(2, 4, 512, 0.1, "noisy")
    world, coordinator = play(scenario, crash, partial_bytes=partial_bytes, rebalance=False)
    assert world.mishaps["job0"]
    assert (len(coordinator.reduction.holders) == 2) == is_whole


def test_a_verdict_waits_for_a_node_that_is_paused_from_the_start():
    faults = Fault("pause", "start", 0.0, 4.0, (0,), 0), Fault("raise_always", "start", 0.0, None, (1, 2, 3), 0)
    _, coordinator = play(healthy_job(4, 2, 64, 0.01, "even"), *faults, partial_bytes=8)
    assert mapped(coordinator) == [64, 0, 0, 0]


def test_a_node_that_flapped_early_in_the_map_is_reported_as_such():
    pauses = [Fault("pause", "map", at, 1.3, (2,), 0) for at in (1, 4, 7)]
    _, coordinator = play(healthy_job(4, 1, 1024, 0.1, "even"), *pauses, partial_bytes=8)
    nodes = report(coordinator, Tally(0.0), dict.fromkeys(coordinator.members, "")).nodes
    assert [node.note for node in nodes] == ["", "", "it kept going silent, 3 times in all", ""]


def test_padding_is_echoed_no_more_often_than_it_is_sent(monkeypatch):
    """On a slow link, many heartbeats leave before the driver's word that one echo has come."""
    sent, echoed, orders, update = [], [], Member.orders, Member.update
    monkeypatch.setattr(
        Member, "orders", lambda self, *args: sent.append(self.ordered.owes_echo) or orders(self, *args)
    )
    monkeypatch.setattr(Member, "update", lambda self, *args: echoed.append(args[0].padding) or update(self, *args))
    scenario = replace(healthy_job(3, 1, 300, 0.1, "even"), latency_s=0.4)
    play(scenario, Fault("pause", "map", 1.0, 3.0, (1,), 0), partial_bytes=8)
    assert 0 < sum(map(bool, echoed)) <= sum(sent)


def test_long_items_that_were_in_one_span_run_side_by_side():
    costs = itertools.accumulate((5 if 1024 <= item < 1032 else 0.001 for item in range(4096)), initial=0)
    world, coordinator = play(healthy_job(1, 8, 4096, 0.001, "even"), elapsed_s=[*costs], partial_bytes=8)
    assert mapped(coordinator) == [4096]
    assert world.clock.now < 7


@pytest.mark.parametrize(("item_s", "holders"), [(0.5, 1), (20, 2)])
def test_a_span_lost_in_the_round_goes_to_its_siblings_holder_if_a_piece_costs_more(item_s, holders):
    scenario = replace(healthy_job(8, 2, 32, item_s, "even"), link_rate=12.5e6)
    loss = Fault("pause", "round", 2.0, 500.0, (2,), 0)  # late enough for the round to have shown its rate
    _, coordinator = play(scenario, loss, partial_bytes=30 * MB, buffer_sizes=[1000])
    nodes = {node for (start, _), node in coordinator.reduction.holders.items() if 8 <= start < 16}
    assert min(len(nodes), 2) == holders


@pytest.mark.parametrize(("kind", "item_s", "items"), [("whole", 0.05, [4, 4, 4, 8]), ("striped", 1.5, [4, 4, 6, 6])])
def test_lost_items_are_shared_only_if_that_pays_even_in_a_close_case(kind, item_s, items):
    """The price of a piece is a guess of 0.16 s in the whole round, and is measured as 2.5 s in the striped one."""
    scenario = replace(healthy_job(4, 1, 16, item_s, "even"), link_rate=14e6)
    loss = Fault("pause", "round", 1.2, 500.0, (1,), 0)
    _, coordinator = play(scenario, loss, kind=kind, partial_bytes=20 * MB, buffer_sizes=[1000], rebalance=False)
    assert not coordinator.link_rate and bool(coordinator.reduction.root_rate) == (kind == "striped")
    assert sorted(mapped(coordinator)) == items


@pytest.mark.parametrize("kind", ["gray_in", "gray_out"])
def test_a_link_that_loses_large_packets_is_found_in_a_long_map_and_not_by_the_round(kind):
    _, coordinator = play(healthy_job(8, 1, 320, 1.0, "even"), Fault(kind, "map", 3.0, None, (5,), 0), partial_bytes=MB)
    assert [member.outcome for member in coordinator.members.values()].count("lost") == 1
    assert coordinator.reduction.rounds == 1
    assert max(mapped(coordinator)) < 50


@pytest.mark.parametrize("gap_s", [0.05, 0.7])
def test_nodes_that_first_turn_a_job_away_cost_its_driver_no_second_model(monkeypatch, gap_s):
    sent, has = Counter(), Broadcast._has

    def count(self, route, source, number, tree):
        sent[self._job.id] += tree_bytes(self.blocks[number].key[1], tree) * (source.id == DRIVER)
        return has(self, route, source, number, tree)

    monkeypatch.setattr(Broadcast, "_has", count)
    scenario = healthy_job(8, 2, 64, 0.5, "even")
    job = replace(scenario.jobs[0], buffer_sizes=[20 * MB], partial_bytes=8)
    jobs = [replace(job, driver=k, model=k, starts_at=0.05 + k * gap_s) for k in range(6)]
    world = World(replace(scenario, jobs=jobs, link_rate=25e6))
    world.run_jobs()
    members = [member for run in world.ended.values() for member in run.coordinator.members.values()]
    assert any(Cause.WAITING in member.past_causes and member.heard.ready_at for member in members)
    assert set(sent.values()) == {20 * MB}


def test_a_sick_node_whose_trials_overlap_still_pauses_longer_after_each():
    """With pauses that stayed short it would fail all its 64 items, and each takes a new worker elsewhere."""
    fault = Fault("raise_always", "start", 0.0, None, (2, 3), 0)
    _, coordinator = play(healthy_job(4, 2, 256, 5.0, "even"), fault, partial_bytes=8)
    assert mapped(coordinator) == [128, 128, 0, 0]
    assert max(record.failures for record in coordinator.attempts._records.values()) < 20


def broadcast_on_20_nodes():
    """That is one of the sizes at which a share of the cores used to come out a little short."""
    scenario = replace(healthy_job(20, 32, 640, 300, "even"), link_rate=20 * MB, heal_at=1e5)
    world = World(replace(scenario, jobs=[replace(scenario.jobs[0], buffer_sizes=[2 * MB] * 100, partial_bytes=1000)]))
    world.start()
    world.clock.run(0.1)
    return world, world.drivers[0].runs["job0"].coordinator


def test_a_lone_job_blames_a_slow_link_in_its_broadcast():
    world, job = broadcast_on_20_nodes()
    world.machines[1].link_slowdown = 10
    world.clock.run(30)
    assert [each.id for each in job.members.values() if not each.heard.has_inputs] == [world.machines[1].host.id]


def test_a_sound_node_that_was_judged_slow_is_a_relay_again_once_it_keeps_up(monkeypatch):
    world, job = broadcast_on_20_nodes()
    world.clock.run(3)
    accused = [*job.members.values()][1]
    with monkeypatch.context() as patch:
        patch.setattr(LinkWatch, "culprits", lambda *_: {accused.id})
        patch.setattr(LinkWatch, "crawl_rate", lambda *_: MB)
        world.clock.run(1, until=lambda: accused.role == "slow")
    assert accused.role == "slow"
    world.clock.run(10, until=lambda: accused.role != "slow")
    assert (accused.role, accused.heard.has_inputs) == ("relay", False)
