"""Users share a cluster equally, however many scripts they run and however wide their items are."""

from collections import Counter
from dataclasses import replace
from random import Random

import pytest

from simulator.scenario import JobSpec, NodeSpec, Scenario, item_costs
from simulator.world import World
from tests.core.test_sharing_a_node import GB, Node
from treefold._engine.core.job import places
from treefold._engine.core.node.gpus import GPU_TURN_S


def submit_for(node, user, *callers, **options):
    for caller in callers:
        node.submit(caller, caller, **options)
        node.scheduler.jobs[caller].admit.user = user


def test_cores_go_to_users_and_then_to_their_callers_and_then_to_jobs():
    node = Node(24)
    submit_for(node, "ana", "a", "b", "c")
    submit_for(node, "ben", "d")
    node.submit("more of c", "c")
    node.scheduler.jobs["more of c"].admit.user = "ana"
    expected = {"a": 4, "b": 4, "c": 2, "more of c": 2, "d": 12}
    assert node.settle() == expected
    assert {job: status.cores for job, status in node.statuses.items()} == pytest.approx(expected)


def test_users_take_equal_turns_at_one_core():
    node, turns = Node(1), Counter()
    submit_for(node, "ana", "a", "b", "c")
    submit_for(node, "ben", "d")
    for _ in range(120):
        turns += node.settle(waves=1, alive="abcd")
    assert turns == pytest.approx({"a": 20, "b": 20, "c": 20, "d": 60}, abs=2)


def test_a_caller_whose_share_is_a_fraction_of_a_core_gets_about_that():
    node, turns = Node(4), Counter()
    submit_for(node, "ana", "a")
    submit_for(node, "ana", *"bcde", place=0.9)  # These run on other nodes.
    for user in "xyz":
        submit_for(node, user, user)
    for _ in range(60):
        turns += node.settle(waves=1, alive="abcdexyz")
    assert turns["a"] / 60 == pytest.approx(4 * 0.2 / 3.2, rel=0.5)


def test_a_users_callers_divide_that_users_nodes():
    node = Node(4)
    submit_for(node, "ana", "a", "b", place=0.0)
    submit_for(node, "ana", "c", "d", place=0.3)
    submit_for(node, "ben", "e", place=0.9)
    assert node.admitted() == {"a", "b", "e"}


@pytest.mark.parametrize("gpus", [1, 2, 4])
def test_users_share_gpus_equally_and_each_of_their_jobs_gets_a_turn(gpus):
    node, turns = Node(32, gpus=gpus), Counter()
    submit_for(node, "ana", "a", "b", "c", gpus=1)
    submit_for(node, "ben", "d", gpus=1)
    for _ in range(6 * int(GPU_TURN_S)):
        turns += node.settle(waves=1, alive="abcd")
    assert turns["d"] / turns.total() == pytest.approx(0.5, abs=0.05)
    assert min(turns[job] for job in "abc") >= GPU_TURN_S - 1
    assert turns.total() == 6 * GPU_TURN_S * gpus


def job(count, item_s, threads=1, starts_at=0.05):
    costs = item_costs(Random(count), count, item_s, "noisy" if threads == 1 else "even")
    return JobSpec(count, costs, [1000], 8, threads=threads, starts_at=starts_at)


def seconds_of(*jobs, nodes=1, cores=8):
    jobs = [replace(each, driver=number, model=number) for number, each in enumerate(jobs)]
    world, seconds = World(Scenario(1, [NodeSpec(cores, 100 * GB)] * nodes, jobs, 1e9)), {}
    job_ended = world.job_ended

    def note(run, outcome):
        seconds[run.spec.driver] = world.clock.now - run.spec.starts_at
        job_ended(run, outcome)

    world.job_ended = note
    world.run_jobs()
    return [seconds[number] for number in range(len(jobs))]


def test_callers_whose_places_all_begin_at_one_node_spread_to_quieter_ones(monkeypatch):
    crowd = {f"driver{number}" for number in range(10)}
    monkeypatch.setattr(places, "first_place", lambda caller, nodes: 0 if caller in crowd else int(caller[6:]) % nodes)
    early, late = (JobSpec(count, [0.25 * item for item in range(count + 1)], [1000], 8) for count in (64, 32))
    seconds = seconds_of(*[replace(late, starts_at=0.3)] * 10, *[early] * 10, nodes=5, cores=4)
    assert max(seconds[:10]) < 12  # An equal share takes 8 s, and a tenth of their first node 20.


def test_six_scripts_of_one_user_leave_another_half_of_the_cluster():
    scripts = [replace(job(160, 1), user="ana")] * 6
    bens, *_ = seconds_of(replace(job(640, 1, starts_at=1), user="ben"), *scripts, nodes=8, cores=4)
    assert 35 < bens < 50


@pytest.mark.parametrize(
    ("cores", "wide", "narrow"),
    [
        pytest.param(8, job(16, 1, 8, starts_at=1), job(200, 3), id="beside longer items"),
        pytest.param(8, job(8, 2, 8, starts_at=1), job(2000, 0.2), id="beside shorter items"),
        pytest.param(32, job(128, 1, 4, starts_at=1), job(2000, 1), id="an eighth of the node"),
    ],
)
def test_wide_items_that_take_16_s_alone_get_half_of_a_shared_node(cores, wide, narrow):
    wide_s, narrow_s = seconds_of(wide, narrow, cores=cores)
    assert 26 < wide_s < 45
    assert narrow_s < 1.25 * (16 + seconds_of(narrow, cores=cores)[0])


def test_short_items_use_the_cores_that_wait_for_a_long_one_and_do_not_delay_the_wide_job():
    long, wide = job(1, 200), job(2, 1, 8, starts_at=1)
    _, wide_s, short_s = seconds_of(long, wide, job(70, 0.3, starts_at=100))
    assert short_s < 10
    assert wide_s < 205
