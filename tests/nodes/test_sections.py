"""A job that reduces in sections gives the tree's bits, and a node's death costs nothing that has been delivered."""

import decimal
import functools
import operator
import time

import numpy as np
import pytest

import treefold
from tests.nodes.test_leaving import COUNT, KINDS, check_result, site, wait_until  # noqa: F401
from treefold._driver.collector import Collector
from treefold._driver.receiver import Receiver
from treefold._engine.core.job.goals import Agenda
from treefold._engine.core.job.policy import Policy
from treefold._engine.core.job.sections import Cadence
from treefold._engine.core.tree import cover
from treefold._shipping.call.dense_sections import DenseSection
from treefold._shipping.call.parts import Parts

GOALS = [*cover(0, COUNT, COUNT, 8)]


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

        wait_until(
            lambda: run.coordinator.sections_delivered == 2 and min(held().values(), default=0) >= 16
        )  # the nodes have let go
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
def test_sections_of_any_length_give_the_same_bits(cluster, use_agenda, monkeypatch, kind, most):
    use_agenda(goals := [*cover(0, 43, 43, most)])
    taken, take = [], Receiver.take
    monkeypatch.setattr(
        Receiver, "take", lambda receiver, span, *rest: taken.append(span) or take(receiver, span, *rest)
    )
    total = cluster.map_reduce(*KINDS[kind], range(43), timeout=90)
    np.testing.assert_equal(total, treefold.serial_map_reduce(*KINDS[kind], range(43)))
    assert sorted(taken) == goals


def test_sections_are_merged_under_what_setup_has_set(cluster, use_agenda):
    def set_precision():
        decimal.getcontext().prec = 6

    use_agenda(GOALS)
    call, options = (
        (lambda i: decimal.Decimal(i) / 7, operator.add, range(COUNT)),
        {"setup": set_precision, "check_op": False},
    )
    total = cluster.map_reduce(*call, **options)
    with decimal.localcontext():
        assert str(total) == str(treefold.serial_map_reduce(*call, **options))


def test_the_callers_own_objects_come_back_from_a_merge_on_a_worker(cluster, use_agenda):
    class Shot:
        def __init__(self, rms):
            self.rms = rms

    use_agenda(GOALS)
    shots = [Shot(item % 29) for item in range(COUNT)]
    assert cluster.map_reduce(lambda shot: shot, lambda a, b: a if a.rms >= b.rms else b, shots) is shots[28]


@pytest.mark.parametrize("kind", KINDS)
def test_a_running_job_can_be_given_a_cadence(cluster, monkeypatch, tmp_path, kind):
    def slowly(item):
        wait_until((tmp_path / "given").exists)
        time.sleep(0.05)
        return fn(item)

    (fn, op), items = KINDS[kind], [item % COUNT for item in range(200)]
    monkeypatch.setattr("treefold._engine.core.job.sections.OVERDUE_S", 0.0)
    monkeypatch.setattr("treefold._engine.core.job.sections.LOOK_S", 0.0)
    run = run_of(cluster, job := cluster.submit(slowly, op, items))
    wait_until(lambda: not run.coordinator.goals.undealt)
    run.coordinator.sections.cadence = Cadence(0.0)
    (tmp_path / "given").touch()
    np.testing.assert_equal(job.result(), treefold.serial_map_reduce(fn, op, items))
    assert run.coordinator.sections_delivered > 1 and sum(node.items_mapped for node in job.report.nodes) == 200


@pytest.mark.parametrize("most", [1, 2, 16])
def test_an_op_that_is_not_associative_is_refused_however_short_the_sections(cluster, use_agenda, most):
    with pytest.raises(treefold.NotAssociative):
        cluster.map_reduce(float, lambda a, b: a - b, range(20))
    use_agenda([*cover(0, 20, 20, most)])
    with pytest.raises(treefold.NotAssociative):
        cluster.map_reduce(float, lambda a, b: a - b, range(20), timeout=90)


def test_initial_and_the_stand_ins_of_all_sections_count(cluster, use_agenda):
    def name(item):
        return str(item // (item % 7))

    def stand_in(item, error):
        return "?"

    use_agenda([*cover(0, 20, 20, 4)])
    with pytest.warns(UserWarning, match="on_error"):
        text = cluster.map_reduce(name, operator.add, range(20), initial=">", on_error=stand_in, timeout=90)
    assert text == ">" + "".join(name(item) if item % 7 else "?" for item in range(20))
    assert [*cluster.last_report.bad_items] == [0, 7, 14]


@pytest.mark.parametrize("count", [32, 27])
@pytest.mark.parametrize("odd_item", [None, 10])
def test_large_sections_are_added_in_place(cluster, use_agenda, monkeypatch, count, odd_item):
    def shot(i):
        image = np.random.default_rng(i).standard_normal(300_000).astype("d" if i == odd_item else "f")
        image[:10] = -0.0
        return 0.1 * i, image

    expected = cluster.map_reduce(shot, treefold.add, range(count))
    plus, sums = DenseSection.plus, []
    monkeypatch.setattr(DenseSection, "plus", lambda *pair: sums.append(None) or plus(*pair))
    use_agenda([*cover(0, count, count, 8)])
    misfit, image = cluster.map_reduce(shot, treefold.add, range(count))
    assert (misfit, image.tobytes()) == (expected[0], expected[1].tobytes())
    assert image.flags.writeable
    assert sums


def test_sections_that_wait_for_their_siblings_leave_the_callers_memory(cluster, use_agenda, monkeypatch, tmp_path):
    def shot(i):
        while i == 15 and not (tmp_path / "go").exists():
            time.sleep(0.01)
        return np.full(300_000, i)

    def note(parts, merge):
        if parts.done == [(0, 8)]:
            (tmp_path / "go").touch()
        return merge_siblings(parts, merge)

    merge_siblings, plus, on_disk = Parts.merge_siblings, DenseSection.plus, []
    monkeypatch.setattr(Parts, "merge_siblings", note)
    monkeypatch.setattr(DenseSection, "plus", lambda *pair: on_disk.append(pair[0]._is_set_aside) or plus(*pair))
    monkeypatch.setattr("treefold._shipping.call.dense_sections.is_in_memory", lambda _: False)
    use_agenda([(0, 8), (8, 16)])
    assert np.array_equal(cluster.map_reduce(shot, np.add, range(16)), np.full(300_000, 120))
    assert on_disk == [True]
