"""A job that reduces in sections gives the tree's bits, and a node's death costs nothing that has been delivered."""

import functools
import operator

import numpy as np
import pytest

import treefold
from tests.nodes.test_leaving import COUNT, KINDS, check_result, site, wait_until  # noqa: F401
from treefold._core.job.goals import Agenda, Goal
from treefold._core.job.policy import Policy
from treefold._core.tree import cover
from treefold._driver.collector import Collector
from treefold._driver.run import Run

GOALS = [Goal(span) for span in cover(0, COUNT, COUNT, 8)]


@pytest.fixture
def use_agenda(monkeypatch):
    return lambda *agenda: monkeypatch.setattr(
        "treefold._driver.cluster.Policy", functools.partial(Policy, agenda=Agenda(*agenda))
    )


@pytest.fixture(scope="module")
def cluster():
    with treefold.Cluster.local(2, 2, "2GB") as cluster:
        yield cluster


def run_of(cluster, job):
    wait_until(lambda: job.id in cluster._session.runs)
    return cluster._session.runs[job.id]


def add_goals(cluster, run, goals):
    for goal in goals:
        cluster._loop.call(run.coordinator.goals.add, goal)


@pytest.mark.parametrize("kind", KINDS)
def test_nodes_are_killed_in_a_sections_map_and_in_its_round(site, use_agenda, monkeypatch, kind):  # noqa: F811
    collect, rounds = Collector.collect, []

    def kill(address):
        site.nodes[address].kill()
        site.nodes[address].wait()

    def kill_the_source_once(collector, plan, root):
        if plan.goal == GOALS[3] and plan.goal not in rounds:
            kill(plan.part.inbound[0].peer.address)
        rounds.append(plan.goal)
        collect(collector, plan, root)

    monkeypatch.setattr(Collector, "collect", kill_the_source_once)
    use_agenda(GOALS[:3])
    site.open({*range(COUNT)} - {23})
    with treefold.Cluster(",".join(site.start() for _ in range(3)), key=site.key) as cluster:
        run = run_of(cluster, job := site.submit(cluster, kind))

        def held():
            statuses = {member.address: member.heard.status for member in list(run.coordinator.members.values())}
            return {address: status.done[0][0] for address, status in statuses.items() if status and status.done}

        wait_until(lambda: len(run.sections) == 2 and min(held().values(), default=0) >= 16)  # the nodes have let go
        assert max(site.begun(kind)) < 24
        before, earlier_rounds = site.begun(kind), len(rounds)
        kill(next(iter(held())))
        site.open([23])
        add_goals(cluster, run, GOALS[3:])
        check_result(job, kind)
    assert min(site.begun(kind) - before) in range(16, 24)
    assert rounds.count(GOALS[3]) > 1 and {*rounds[earlier_rounds:]} == {*GOALS[2:]}


@pytest.mark.parametrize("most", [1, 4, 32])
@pytest.mark.parametrize("kind", KINDS)
def test_sections_of_any_length_give_the_same_bits(cluster, use_agenda, kind, most):
    use_agenda(goals := [Goal(span) for span in cover(0, 43, 43, most)])
    total = cluster.map_reduce(*KINDS[kind], range(43), timeout=90)
    np.testing.assert_equal(total, treefold.serial_map_reduce(*KINDS[kind], range(43)))
    assert cluster.last_report.rounds >= len(goals)


def test_a_resumed_job_maps_only_what_is_left(cluster, use_agenda, monkeypatch):
    use_agenda([GOALS[0], GOALS[2]])
    run = run_of(cluster, job := cluster.submit(*KINDS["dense"], range(COUNT)))
    wait_until(lambda: len(run.sections) == 2)
    saved, begin = dict(run.sections), Run.__init__
    job.cancel()

    monkeypatch.setattr(Run, "__init__", lambda run, *a, **k: begin(run, *a, **k) or run.sections.update(saved))
    use_agenda([goal for goal in GOALS if goal.span not in saved], [*saved])
    check_result(job := cluster.submit(*KINDS["dense"], range(COUNT), timeout=90), "dense")
    assert sum(node.items_mapped for node in job.report.nodes) == COUNT - 16


@pytest.mark.parametrize("most", [1, 2, 16])
def test_an_op_that_is_not_associative_is_refused_however_short_the_sections(cluster, use_agenda, most):
    with pytest.raises(treefold.NotAssociative):
        cluster.map_reduce(float, lambda a, b: a - b, range(20))
    use_agenda([Goal(span) for span in cover(0, 20, 20, most)])
    with pytest.raises(treefold.NotAssociative):
        cluster.map_reduce(float, lambda a, b: a - b, range(20), timeout=90)


def test_initial_and_the_stand_ins_of_all_sections_count(cluster, use_agenda):
    def name(item):
        return str(item // (item % 7))

    def stand_in(item, error):
        return "?"

    use_agenda([Goal(span) for span in cover(0, 20, 20, 4)])
    with pytest.warns(UserWarning, match="on_error"):
        text = cluster.map_reduce(name, operator.add, range(20), initial=">", on_error=stand_in, timeout=90)
    assert text == ">" + "".join(name(item) if item % 7 else "?" for item in range(20))
    assert [*cluster.last_report.bad_items] == [0, 7, 14]
