"""In the simulator, no verdict waits for ever for a node that is busy, spins or keeps being killed."""

import pytest

from simulator import faults
from simulator.scale import healthy_job
from simulator.scenario import Fault
from simulator.workers import Workers
from tests.core.test_verdicts import play
from treefold._engine.core.node.folding import Folding
from treefold._engine.core.timings import BLOCKED_S, BUSY_STALL_S


def busy_where(monkeypatch, is_busy):
    """As if other jobs had all the cores."""
    next_map = Folding.next_map
    monkeypatch.setattr(Folding, "next_map", lambda self, *given: None if is_busy(self) else next_map(self, *given))


@pytest.mark.parametrize("nodes", [3, 4])
def test_an_error_does_not_wait_for_a_busy_node_to_be_probed(monkeypatch, nodes):
    failed = []

    def has_failed_first(folding):
        failed.extend([folding] * bool(folding.backlog.retry_plan.acknowledged and not failed))
        return folding in failed

    busy_where(monkeypatch, has_failed_first)
    world, job = play(healthy_job(nodes, 1, 2, 6.0, "even"), bad_item=("errs", 1), partial_bytes=8)
    assert job.attempts.fatal and world.clock.now < 2 * BLOCKED_S


def test_a_stand_in_on_which_two_nodes_agree_does_not_wait_for_a_busy_newcomer(monkeypatch):
    nodes = {}
    busy_where(monkeypatch, lambda folding: nodes.setdefault(folding, len(nodes)) == 3)
    monkeypatch.setattr(Folding, "awaits_items", lambda folding: nodes.get(folding) == 3)
    restart = Fault("kill", "map", 3.0, 0.2, (2,), 0)
    world, _ = play(healthy_job(3, 1, 120, 0.1, "even"), restart, on_error={31: "errs"}, partial_bytes=8)
    assert world.ended["job0"].bad_items == {31} and world.clock.now < 1.5 * BLOCKED_S


def test_an_item_does_not_kill_the_node_at_one_address_again_and_again(monkeypatch):
    compute, killed = Workers._compute, set()

    def kill_host1(workers, worker, spec, operands):
        node, task = workers._node, worker.task
        if node.machine.address == "host1" and task.span == (5, 6) and not task.replaced:
            killed.add(node)
            node.clock.after(0.3, faults.strike, node.world, Fault("kill", "map", 0, 2, (1,), 0))
        else:
            compute(workers, worker, spec, operands)

    monkeypatch.setattr(Workers, "_compute", kill_host1)
    world, _ = play(healthy_job(2, 1, 60, 0.2, "even"), on_error={5: "errs"}, partial_bytes=8)
    assert (world.ended["job0"].bad_items, len(killed)) == ({5}, 2)


def test_items_that_spin_on_every_worker_of_one_node_move(monkeypatch):
    map_until = Workers._map_until
    monkeypatch.setattr(
        Workers, "_map_until", lambda self, *given: self._node.machine.address == "host1" or map_until(self, *given)
    )
    world, _ = play(healthy_job(2, 3, 32, 0.1, "even"), heal_at=0, partial_bytes=8)
    assert world.clock.now < BUSY_STALL_S + 30
