"""Who earns a stand-in in the simulator, and what the driver is told of it."""

import msgspec
import pytest

from simulator.scale import healthy_job, with_saves
from simulator.scenario import Fault
from simulator.values import reference
from simulator.workers import Workers
from tests.core.test_verdicts import play
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.stand_ins import StandIns, StandInTable, in_a_row


@pytest.mark.parametrize("retries", [0, 2])
def test_dead_shots_do_not_vouch_for_sick_nodes(retries):
    sick = Fault("raise_always", "start", 0.0, None, (1, 2, 3), 0)
    dead = dict.fromkeys(range(0, 64, 2), "raises")
    world, _ = play(healthy_job(4, 1, 64, 0.1, "even"), sick, on_error=dead, retries=retries, partial_bytes=8)
    assert world.ended["job0"].bad_items == {*dead}


def test_items_that_only_some_nodes_lack_are_mapped_by_the_node_that_has_them(monkeypatch):
    """The node that has all the files joins once the others have failed at item 0 often enough."""
    compute = Workers._compute

    def lack_some_files(workers, worker, spec, operands):
        node, (start, stop) = workers._node, worker.task.span
        lacking = [item for item in (0, 190) if start <= item < stop and worker.task.kind == "map"]
        if lacking and node.machine.address != "host3" and not (worker.task.replaced or worker.killed):
            worker.item = lacking[0]
            node.after(0.01, workers._raised, worker, b"an OSError")
        else:
            compute(workers, worker, spec, operands)

    monkeypatch.setattr(Workers, "_compute", lack_some_files)
    away = Fault("pause", "start", 0.0, 20, (3,), 0)
    world, _ = play(healthy_job(4, 1, 256, 1.0, "even"), away, on_error={}, partial_bytes=8)
    assert world.ended["job0"].bad_items == set()


def test_a_node_repeats_only_the_stand_ins_that_its_driver_has_yet_to_acknowledge():
    dead = {item: "raises" for item in range(400) if item % 4 != 3}
    world, coordinator = play(healthy_job(1, 1, 400, 3.0, "even"), on_error=dead, partial_bytes=8, heal_at=2000)
    (member,) = coordinator.members.values()
    assert world.ended["job0"].bad_items == {*dead}
    assert member.heard.work.maps_with_stand_ins > 100 > len(member.heard.status.stand_ins)


def test_a_million_stand_ins_take_little_room():
    errors = dict.fromkeys(range(0, 2_000_000, 2), "ValueError")
    stand_ins = StandIns.among((0, 2_000_000), errors)
    assert len(msgspec.msgpack.encode(stand_ins)) < 50_000
    assert stand_ins.errors_by_item() == errors


def test_only_the_stand_ins_of_a_values_own_makers_count():
    table = StandInTable()
    table.note("a", [StandIns.among((0, 8), {1: "first", 5: "lost"})])
    table.note("b", [StandIns.among((4, 8), {6: "second"})])
    makers = in_a_row([((0, 2, "a"),), ((4, 8, "b"),), ((2, 4, "a"),)])
    assert makers == ((0, 4, "a"), (4, 8, "b"))
    assert table.errors_in(makers) == {1: "first", 6: "second"}


@pytest.fixture
def host0_lacks_a_disk(monkeypatch):
    compute = Workers._compute

    def lack_a_disk(workers, worker, spec, operands):
        node, task = workers._node, worker.task
        lacking = [item for item in range(*task.span) if item % 5 == 4 and task.kind == "map"]
        if lacking and node.machine.address == "host0" and not (task.replaced or worker.killed):
            worker.item = lacking[0]
            node.after(0.01, workers._raised, worker, b"an OSError")
        else:
            compute(workers, worker, spec, operands)

    monkeypatch.setattr(Workers, "_compute", lack_a_disk)


@pytest.mark.usefixtures("host0_lacks_a_disk")
@pytest.mark.parametrize("on_error", [None, {}], ids=["plain", "on_error"])
@pytest.mark.parametrize("kind", ["pause", "kill", "terminate"])
@pytest.mark.parametrize("delay_s", [0.1, 1.5])
def test_a_verdict_waits_for_a_node_that_has_just_gone_silent_or_restarts(on_error, kind, delay_s):
    away = Fault(kind, "map", delay_s, 8, (1,), 0, notice_s=30)
    world, _ = play(healthy_job(2, 1, 40, 0.1, "even"), away, on_error=on_error, partial_bytes=8)
    assert world.ended["job0"].bad_items == set()


@pytest.mark.usefixtures("host0_lacks_a_disk")
@pytest.mark.parametrize("item_s", [0.5, 4.0])
def test_a_second_restart_is_awaited_as_the_first_is(item_s):
    for step in range(12, 44):
        kills = (Fault("kill", "map", at * item_s, 4, (1,), 0) for at in (3, step))
        world, _ = play(healthy_job(2, 1, 40, item_s, "even"), *kills, on_error={}, partial_bytes=8)
        assert world.ended["job0"].bad_items == set()


@pytest.mark.usefixtures("host0_lacks_a_disk")
def test_a_node_that_kept_restarting_is_asked_before_an_item_fails_the_job():
    kills = (Fault("kill", "map", at, 1, (1,), 0) for at in (0.1, 2.5))
    world, _ = play(healthy_job(2, 1, 40, 2.0, "even"), *kills, partial_bytes=8)
    assert world.ended["job0"].bad_items == set()


@pytest.mark.parametrize("job", [{"bad_item": ("errs", 15)}, {"on_error": {15: "errs"}}], ids=["plain", "on_error"])
@pytest.mark.parametrize("kind", ["kill", "restart_loop"])
@pytest.mark.parametrize(("nodes", "most_s"), [(2, 80), (3, 20)])
def test_it_waits_one_minute_at_most_and_not_if_two_nodes_agree(job, kind, nodes, most_s):
    world, _ = play(healthy_job(nodes, 1, 48, 0.1, "even"), Fault(kind, "map", 0.1, None, (1,), 0), **job)
    assert world.clock.now < most_s


def test_a_failure_of_setup_earns_no_stand_in(monkeypatch):
    """The second worker gets no licence, and the first goes on mapping."""
    load, outcomes = Workers._load, []

    def refuse_one_worker(workers, worker, spec, operands):
        if worker.id == 2:
            workers._node.after(0.3, workers._raised, worker, b"an OSError")
        else:
            load(workers, worker, spec, operands)

    monkeypatch.setattr(Workers, "_load", refuse_one_worker)
    monkeypatch.setattr("simulator.world.check_outcome", lambda _, run, outcome: outcomes.append(outcome))
    world, coordinator = play(healthy_job(1, 2, 12, 2.0, "even"), on_error={}, partial_bytes=8, retries=0)
    assert not coordinator.attempts.verdicts
    assert isinstance(outcomes[0], OSError) or outcomes == [{reference(world.salt("job0"), 0, 12)}]


def test_a_node_that_once_stood_in_is_not_awaited_for_ever():
    faults = Fault("crash_map", "map", 0.5, None, (0,), 0), Fault("power_off", "map", 3.0, None, (1,), 0)
    world, coordinator = play(healthy_job(2, 1, 32, 0.5, "even"), *faults, on_error={15: "errs"}, partial_bytes=8)
    assert any(record.has_stood_in for record in coordinator.attempts._records.values())
    assert (world.ended["job0"].bad_items, world.clock.now < 60) == ({15}, True)


@pytest.mark.parametrize("on_error", [None, {}], ids=["plain", "on_error"])
@pytest.mark.parametrize("nodes", [1, 3])
def test_no_outage_of_any_length_earns_a_verdict(nodes, on_error):
    for step in range(1, 25):
        outage = Fault("raise_always", "map", 0.3, 0.02 * step**1.5, tuple(range(nodes)), 0)
        world, _ = play(healthy_job(nodes, 2, 40 * nodes, 0.05, "even"), outage, on_error=on_error, partial_bytes=8)
        assert world.ended["job0"].coordinator.items_done() == 40 * nodes
        assert world.ended["job0"].bad_items == set()


@pytest.mark.parametrize("cause", [None, Cause.SICK], ids=["failing", "set aside"])
def test_a_node_that_failed_an_earlier_section_is_asked_before_a_stand_in(monkeypatch, cause):
    compute, standings = Workers._compute, []

    def lack_a_file(workers, worker, spec, operands):
        node, task = workers._node, worker.task
        roster = node.world.drivers[0].runs["job0"].coordinator._roster
        (other,) = (member for member in roster.members.values() if member.address == "host1")
        if cause and task.kind == "map" and task.span[0] <= 30 < task.span[1]:
            roster.mark(other, cause, node.clock.now)
        if (
            task.kind == "map"
            and task.span[0] <= 50 < task.span[1]
            and node.machine.address == "host0"
            and not task.replaced
        ):
            worker.item = 50
            standings.append(other.cause or other.is_failing)
            node.after(0.01, workers._raised, worker, b"an OSError")
        else:
            compute(workers, worker, spec, operands)

    monkeypatch.setattr(Workers, "_compute", lack_a_file)
    earlier = Fault("raise_always", "start", 0.0, 2.0, (1,), 0)
    world, _ = play(with_saves(healthy_job(2, 1, 64, 0.1, "even")), earlier, on_error={}, partial_bytes=8)
    assert standings[0] is (cause or True)
    assert world.ended["job0"].bad_items == set()


@pytest.mark.parametrize("kind", ["errs", "crashes"])
@pytest.mark.parametrize(("nodes", "workers", "sound"), [(1, 1, 37), (1, 2, 20), (1, 2, 127), (3, 2, 70), (4, 1, 21)])
def test_one_sound_item_is_found_wherever_it_is(nodes, workers, sound, kind):
    dead = {item: kind for item in range(128) if item != sound}
    world, _ = play(healthy_job(nodes, workers, 128, 0.01, "even"), on_error=dead, partial_bytes=8)
    assert world.ended["job0"].bad_items == {*dead}


@pytest.mark.parametrize(("sound", "nodes"), [(37, (1,)), (50, (1,)), (20, (0, 1)), (50, (1, 2))])
def test_the_only_sound_item_is_found_although_a_sick_node_has_it(sound, nodes):
    sick = Fault("raise_always", "start", 0.0, None, nodes, 0)
    dead = {item: "errs" for item in range(96) if item != sound}
    world, _ = play(healthy_job(3, 1, 96, 0.01, "even"), sick, on_error=dead, partial_bytes=8)
    assert world.ended["job0"].bad_items == {*dead}


@pytest.mark.parametrize("nodes", [1, 4])
def test_where_nothing_succeeds_each_item_is_tried_on_three_nodes_and_few_are_remembered(monkeypatch, nodes):
    tried, run = [], Workers.run
    monkeypatch.setattr(Workers, "run", lambda workers, task, worker: (tried.append(task), run(workers, task, worker)))
    dead = dict.fromkeys(range(500), "errs")
    _, coordinator = play(healthy_job(nodes, 2, 500, 0.01, "even"), on_error=dead, partial_bytes=8)
    assert coordinator.attempts.fatal and len(coordinator.attempts._items) < 20 * nodes
    assert {task.span[0] for task in tried} == {*dead} and len(tried) < 500 * min(nodes, 3) + 60 * nodes
