"""Who is blamed in the simulator, and how soon. The scenarios are written out, so they stay put when seeds change."""

from dataclasses import replace
from itertools import pairwise

import pytest

from simulator.node import Node
from simulator.scale import healthy_job
from simulator.scenario import MB, Fault, SectionsSpec, Site
from simulator.values import reference
from simulator.workers import Workers
from simulator.world import World
from treefold import OutOfMemory
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import Failure
from treefold._engine.core.timings import NO_NODES_S, PATIENCE_S, PROBATION_S


def play(scenario, *faults, heal_at=600, **job):
    world = World(replace(scenario, jobs=[replace(scenario.jobs[0], **job)], faults=list(faults), heal_at=heal_at))
    world.run_jobs()
    return world, world.ended["job0"].coordinator


def blamed(coordinator):
    members = coordinator.members.values()
    return {member.address: causes for member in members if (causes := member.past_causes - {Cause.WAITING})}


@pytest.mark.parametrize("workers", [2, 3])
def test_a_node_that_recovered_while_the_caller_was_paused_is_tried(workers):
    """First seen in seed 50425. With three workers, a node has more failures to tell of than one status holds."""
    faults = Fault("raise_always", "start", 0.0, None, (0, 1, 2, 3), 0), Fault("pause_driver", "map", 0.02, None, (), 0)
    _, coordinator = play(healthy_job(4, workers, 256, 0.1, "even"), *faults, heal_at=18, partial_bytes=8)
    assert [member.heard.work.items for member in coordinator.members.values()] == [256, 0, 0, 0]


def test_last_chances_do_not_try_every_failed_item_on_every_node():
    """As for a mistyped path, where `fn` takes a moment to come to it."""
    nodes = 8
    everywhere = Fault("raise_always", "start", 0.0, None, tuple(range(nodes)), 0)
    world, coordinator = play(healthy_job(nodes, 2, 1000, 1.0, "noisy"), everywhere, partial_bytes=8)
    assert coordinator.attempts.fatal and len(world.mishaps["job0"]) < 30 * nodes


@pytest.mark.parametrize("nodes", [4, 6])
def test_merges_that_hang_on_several_nodes_do_not_double_the_wait_at_each(monkeypatch, nodes):
    """First seen in seed 53601. Every merge hangs, on one node from the start and on two more a little later."""
    run = Node._carry_out

    def hang_every_merge(node, command):
        if node.machine.address in (("host1", "host2", "host3") if node.clock.now > 5 else ("host1",)):
            node.workers.hanging = ["merge"]
        run(node, command)

    monkeypatch.setattr(Node, "_carry_out", hang_every_merge)
    hang = Fault("hang_merge", "start", 0.0, None, (1,), 0)
    world, _ = play(healthy_job(nodes, 1, 4 * nodes, 0.01, "even"), hang, kind="whole", partial_bytes=8)
    assert 30 < world.clock.now < 110


def test_a_merge_that_stalls_once_does_not_cost_a_node_hours_of_work():
    hang = Fault("hang_merge", "map", 500, None, (1,), 0)
    _, coordinator = play(healthy_job(2, 1, 1200, 1.0, "even"), hang, heal_at=2000, kind="whole", partial_bytes=8)
    assert sum(member.heard.work.items for member in coordinator.members.values()) == 1200
    assert blamed(coordinator) == {}


@pytest.mark.parametrize("speculate", [False, True])
@pytest.mark.parametrize(
    ("thread", "nodes", "culprits", "cause"),
    [
        ("add", 8, (5,), Cause.STALLED),
        ("add", 8, (0, 3, 4), Cause.STALLED),
        ("round", 16, (11,), Cause.NO_DATA),
        ("round", 16, (0, 7, 8), Cause.NO_DATA),
    ],
)
def test_only_a_node_whose_thread_has_stalled_is_set_aside(thread, nodes, culprits, cause, speculate):
    stall = Fault(f"stall_{thread}", "start", 0.0, None, culprits, 0)
    world, coordinator = play(healthy_job(nodes, 4, 16 * nodes, 0.5, "even"), stall, speculate=speculate)
    assert blamed(coordinator) == {f"host{index}": {cause} for index in culprits}
    assert world.clock.now < 45


def lagging(monkeypatch, lag_s):
    carry_out = Node._carry_out

    def with_lag(node, command):
        if hasattr(command, "status"):
            command.status.lag_s = lag_s
        carry_out(node, command)

    monkeypatch.setattr(Node, "_carry_out", with_lag)


@pytest.mark.parametrize(("lag_s", "pause_s", "is_missed"), [(0, 3, True), (0.2, 3, False), (0.2, 15, True)])
def test_a_node_that_says_it_is_overloaded_is_given_longer_but_not_for_ever(monkeypatch, lag_s, pause_s, is_missed):
    lagging(monkeypatch, lag_s)
    _, coordinator = play(healthy_job(3, 1, 300, 0.1, "even"), Fault("pause", "map", 1, pause_s, (1,), 0))
    assert blamed(coordinator) == ({"host1": {Cause.SILENT}} if is_missed else {})


def lagging_job(monkeypatch, nodes, drivers_lag_s, lag_s):
    lagging(monkeypatch, lag_s)
    return replace(healthy_job(nodes, 1, 100 * nodes, 0.1, "even"), site=Site(False, drivers_lag_s, 0))


@pytest.mark.parametrize("phase", ["start", "map"])
@pytest.mark.parametrize("kind", ["pause", "power_off"])
@pytest.mark.parametrize(("nodes", "drivers_lag_s", "lag_s"), [(2, 2, 0), (12, 2, 0), (12, 0.1, 0.1)])
def test_no_lag_of_the_callers_hides_a_silent_node(monkeypatch, nodes, drivers_lag_s, lag_s, kind, phase):
    job, after_s = lagging_job(monkeypatch, nodes, drivers_lag_s, lag_s), float(phase == "map")
    _, coordinator = play(job, Fault(kind, phase, after_s, None, (1,), 0))
    assert blamed(coordinator) == {"host1": {Cause.SILENT}}
    began = first_times(coordinator, 1)
    assert PATIENCE_S - 0.2 < began["silent"] - began.get("map", 0) - after_s < 2 * PATIENCE_S


@pytest.mark.parametrize(("kind", "hosts"), [("pause_driver", (0,)), ("cut_driver", (0,)), ("pause", (0, 1, 2, 3))])
def test_a_silence_that_all_nodes_share_is_left_to_the_callers_lag(monkeypatch, kind, hosts):
    _, coordinator = play(lagging_job(monkeypatch, 4, 0.5, 0), Fault(kind, "map", 1, 5, hosts, 0))
    assert blamed(coordinator) == {}


@pytest.mark.parametrize(("lag_s", "lasts_s", "is_cut"), [(0, 2.5, True), (0.2, 2.5, False), (0.2, None, True)])
def test_a_time_out_between_overloaded_nodes_is_a_cut_only_if_it_lasts(monkeypatch, lag_s, lasts_s, is_cut):
    lagging(monkeypatch, lag_s)
    stall = Fault("reach_only_driver", "start", 0.0, lasts_s, (0, 1, 2, 3), 0)
    _, coordinator = play(healthy_job(4, 1, 16, 0.1, "even"), stall, partial_bytes=8, rebalance=False)
    assert any(member.cut_from for member in coordinator.members.values()) == is_cut


@pytest.mark.parametrize("phase", ["start", "map"])
def test_a_lag_that_barely_excuses_a_time_out_does_not_double_the_wait_for_a_gray_node(monkeypatch, phase):
    job, fault = healthy_job(4, 1, 16, 0.1, "even"), Fault("gray_out", phase, 0.0, None, (1,), 0)
    with_no_lag, _ = play(job, fault)
    lagging(monkeypatch, 0.02)
    world, coordinator = play(job, fault)
    assert blamed(coordinator) == {"host1": {Cause.SILENT}}
    assert world.clock.now < with_no_lag.clock.now + 0.5


def first_times(coordinator, host):
    (member,) = (member for member in coordinator.members.values() if member.address == f"host{host}")
    return {doing: at for at, doing in reversed(member.timeline)}


@pytest.mark.parametrize("host", range(4))
@pytest.mark.parametrize("phase", ["start", "map"])
@pytest.mark.parametrize(("sickness", "lag_s"), [("gray_out", 0), ("gray_in", 0), ("gray_in", 0.06), ("gray_in", 0.1)])
def test_the_wait_for_an_echo_does_not_follow_that_for_a_transfer(monkeypatch, sickness, lag_s, phase, host):
    """Nor does lag excuse a node that keeps talking."""
    lagging(monkeypatch, lag_s)
    _, coordinator = play(healthy_job(4, 1, 16, 0.1, "even"), Fault(sickness, phase, 0.0, None, (host,), 0))
    began = first_times(coordinator, host)
    assert blamed(coordinator) == {f"host{host}": {Cause.SILENT}}
    assert began["silent"] - max(began["broadcast"], began.get("reduce", 0)) < 2 * PATIENCE_S


def test_no_node_waits_for_the_verdict_on_a_gray_relay(monkeypatch):
    lagging(monkeypatch, 0.06)  # which excuses the time-outs
    _, coordinator = play(healthy_job(4, 1, 16, 0.1, "even"), Fault("gray_in", "start", 0.0, None, (0,), 0))
    assert max(first_times(coordinator, host)["map"] for host in (1, 2, 3)) < PATIENCE_S


def spells(coordinator, host, activity):
    (member,) = (member for member in coordinator.members.values() if member.address == f"host{host}")
    return [(at, until) for (at, doing), (until, _) in pairwise(member.timeline) if doing == activity]


def test_false_alarms_long_ago_do_not_hide_a_nodes_death():
    pauses = [Fault("pause", "map", at, lasts_s, (1,), 0) for at, lasts_s in [(1, 3), (20, 5), (40, 8)]]
    _, coordinator = play(healthy_job(3, 1, 450, 1.0, "even"), *pauses, Fault("power_off", "map", 120, None, (1,), 0))
    *alarms, (noticed_at, _) = spells(coordinator, 1, "silent")
    assert len(alarms) == 3 and 120 < noticed_at < 120 + 2 * PATIENCE_S


@pytest.mark.parametrize(
    ("trouble", "cause", "most_s"),
    [
        ([Fault("pause", "start", at, 2.5 + at / 2, (1,), 0) for at in (0.5, 4)], Cause.FLAPPING, 15),
        ([Fault("stall_round", "start", 0.0, 40, (1,), 0)], Cause.NO_DATA, PROBATION_S + 5),
    ],
    ids=["it flapped", "it moved no data"],
)
def test_a_node_that_is_sound_again_gets_work_again(trouble, cause, most_s):
    saves = SectionsSpec([(start, start + 16) for start in range(0, 512, 16)], most_open=4)
    _, coordinator = play(healthy_job(3, 1, 512, 1.0, "even"), *trouble, sections=saves)
    assert cause in blamed(coordinator)["host1"]
    began, ended = spells(coordinator, 1, "silent")[-1]
    assert ended - began < most_s and spells(coordinator, 1, "map")[-1][0] >= ended


def play_a_crash_after_3_s(nodes, *faults):
    """Of two items, so the nodes on which it is retried have mapped none."""
    job = {"elapsed_s": [0, 6, 6.02], "bad_item": ("crashes", 0), "partial_bytes": 8}
    return play(healthy_job(nodes, 2, 2, 1.0, "even"), *faults, **job)[0]


def test_a_crashing_item_is_not_tried_on_every_idle_node():
    assert play_a_crash_after_3_s(32).clock.now < 10 * 3


def test_the_error_of_a_crashing_item_does_not_wait_until_nodes_stop_restarting():
    """All but one are killed in turn, for 200 s. The verdict may wait a minute for one of them."""
    leaves = Fault("terminate", "map", 2, 0.1, (0,), 0, notice_s=3)
    kills = (Fault("kill", "map", 9 + 1.5 * turn, 0.1, ((2, 3, 0)[turn % 3],), 0) for turn in range(133))
    assert play_a_crash_after_3_s(4, leaves, *kills).clock.now < NO_NODES_S + 40


def beside_a_crowd(monkeypatch, is_sick):
    """Plays one job on 12 nodes that eleven other callers keep full for minutes. It stops when any job ends."""
    compute, ends = Workers._compute, {}

    def compute_or_err(self, worker, spec, operands):
        if worker.task.job == "job0" and worker.task.kind == "map" and is_sick(self._node.machine.address):
            spec = replace(spec, bad_item=("errs", worker.task.span[0]))
        compute(self, worker, spec, operands)

    def note_end(world, run, outcome):
        ends[run.id] = outcome, world.clock.now
        world.ended = dict.fromkeys(world.specs)

    monkeypatch.setattr(Workers, "_compute", compute_or_err)
    monkeypatch.setattr(World, "job_ended", note_end)
    scenario = healthy_job(12, 2, 640, 1.0, "even")
    crowd = [replace(scenario.jobs[0], driver=number, partial_bytes=8) for number in range(1, 12)]
    late = replace(healthy_job(12, 2, 24, 0.1, "even").jobs[0], starts_at=2.0, partial_bytes=8)
    World(replace(scenario, jobs=[late, *crowd], heal_at=600)).run_jobs()
    return ends


def test_a_job_that_fails_everywhere_does_not_wait_for_a_busy_cluster_to_empty(monkeypatch):
    ends = beside_a_crowd(monkeypatch, lambda host: True)
    assert isinstance(ends["job0"][0], OSError) and ends["job0"][1] < 60


@pytest.mark.parametrize("healthy", ["host0", "host4", "host8"])
def test_a_job_whose_share_of_the_nodes_is_sick_moves_to_others(monkeypatch, healthy):
    ends = beside_a_crowd(monkeypatch, lambda host: host != healthy)
    assert ends["job0"][0] == {reference(0, 0, 24)} and ends["job0"][1] < 60


def test_a_job_whose_share_of_the_nodes_stalls_moves_to_others(monkeypatch):
    add = Node._add
    first_nodes = set()

    def stall_on_the_first_two(node, task):
        if task.job == "job0" and len(first_nodes) < 2:
            first_nodes.add(node)
        if task.job != "job0" or node not in first_nodes:
            add(node, task)

    monkeypatch.setattr(Node, "_add", stall_on_the_first_two)
    ends = beside_a_crowd(monkeypatch, lambda host: False)
    assert ends["job0"][0] == {reference(0, 0, 24)} and 30 < ends["job0"][1] < 90


@pytest.mark.parametrize("sickness", ["raise_always", "crash_always"])
def test_where_only_a_sick_node_has_the_memory_the_error_names_both_causes(sickness):
    scenario = healthy_job(2, 1, 64, 0.1, "even")
    nodes = [replace(scenario.nodes[0], memory=500 * MB), scenario.nodes[1]]
    job = replace(scenario.jobs[0], buffer_sizes=[MB], partial_bytes=150 * MB)
    faults = [Fault(sickness, "start", 0.0, None, (1,), 0)]
    world, outcomes = World(replace(scenario, nodes=nodes, jobs=[job], faults=faults, heal_at=600)), []
    job_ended, failure = world.job_ended, Failure("memory", "a merge needs 1 GB")
    world.job_ended = lambda run, outcome: (outcomes.append(outcome), job_ended(run, outcome))
    world.clock.after(2, lambda: world.machines[0].host.scheduler.job_failed("job0", failure))
    world.run_jobs()
    assert isinstance(outcomes[0], OutOfMemory)
    assert "a merge needs 1 GB" in str(outcomes[0]) and "keeps failing" in str(outcomes[0])


@pytest.mark.parametrize(("sickness", "kind"), [("gray_in", "striped"), ("gray_out", "striped"), ("gray_out", "whole")])
def test_work_that_is_redone_in_a_round_shows_in_the_timeline(sickness, kind):
    fault = Fault(sickness, "map", 1, None, (1,), 0)
    _, coordinator = play(healthy_job(4, 1, 64, 0.1, "even"), fault, kind=kind)
    spells = [spell for member in coordinator.members.values() for spell in pairwise(member.timeline)]
    redone = [(start, stop) for (start, doing), (stop, _) in spells if doing == "redo"]
    assert blamed(coordinator) == {"host1": {Cause.SILENT}}
    assert all(start > coordinator.reduction.reducing_since for start, _ in redone)
    assert sum(stop - start for start, stop in redone) == pytest.approx(16 * 0.1, abs=0.3)


def test_without_rebalance_a_job_that_has_fallen_to_one_survivor_spreads_to_the_new_nodes():
    kills = Fault("kill", "map", 1, 5, (1, 2, 3), 0)
    _, coordinator = play(healthy_job(4, 2, 128, 1.0, "even"), kills, rebalance=False, partial_bytes=8)
    assert max(member.heard.work.items for member in coordinator.members.values()) <= 48
