"""Rounds that go to storage: who writes each box, and what is kept of an earlier round."""

from dataclasses import replace

import pytest

from simulator.scale import healthy_job
from simulator.scenario import FIRST_WITH_OUT, KB, Fault
from simulator.seeds import try_seed
from simulator.values import Violation
from simulator.world import World
from treefold._engine.core.form import Form
from treefold._engine.core.job import storing
from treefold._engine.core.job.storing import MOST_REFUSALS, Storing, StoringPlan, Writers

NODES, BOXES = 4, 40


def play(*faults, **changes):
    scenario = healthy_job(NODES, 2, 64, 0.1, "even")
    changes = {"buffer_sizes": [KB], "kind": "sparse", "boxes": BOXES, "box_s": 0.5, "rebalance": False} | changes
    world = World(replace(scenario, jobs=[replace(scenario.jobs[0], **changes)], faults=[*faults], heal_at=1e3))
    world.run_jobs()
    return world.ended["job0"]


def in_the_round(kind, *nodes):
    return Fault(kind, "round", 1.2, None, nodes, 0)


def begin(ledger, pieces, boxes=()):
    """Each piece has a holder, a making, and its bytes in some boxes. Gives each holder's boxes."""
    holders = {span: node for span, (node, _, _) in pieces.items()}
    forms = {span: Form(1, making=making) for span, (_, making, _) in pieces.items()}
    touched = {span: {(0, box): size for box, size in sizes.items()} for span, (_, _, sizes) in pieces.items()}
    ledger.begin(StoringPlan(holders, forms, {}, None), touched, [(0, box) for box in boxes])
    taken = {node: [*iter(lambda node=node: ledger.take(node), None)] for node in dict.fromkeys(holders.values())}
    for box in (box for each in taken.values() for box in each):
        ledger.finished(box)
    assert ledger.is_complete
    return {node: sorted(box for _, box in each) for node, each in taken.items()}


@pytest.mark.parametrize("first", [0, 8])
def test_seeds_with_out_keep_every_promise(first):
    assert not [*filter(None, map(try_seed, range(FIRST_WITH_OUT + first, FIRST_WITH_OUT + first + 8)))]


def test_a_box_is_written_where_most_of_it_is_and_equal_shares_are_spread():
    pieces = {(0, 1): ("a", 1, {0: 9, 1: 5, 2: 1}), (1, 2): ("b", 2, {1: 3, 2: 4})}
    assert begin(Storing(), pieces) == {"a": [0, 1], "b": [2]}
    dense = {(at, at + 1): (f"node{at}", 1, dict.fromkeys(range(12), 5)) for at in range(4)}
    assert [*map(len, begin(Storing(), dense).values())] == [3] * 4


def test_a_box_that_nothing_touches_is_written_only_if_it_has_to_be():
    assert begin(Storing(), {(0, 1): ("a", 1, {0: 1})}, boxes=[0, 5]) == {"a": [0, 5]}


def test_only_the_boxes_of_items_that_were_mapped_again_are_staged_again():
    ledger, first = Storing(), {(0, 1): ("a", 1, {0: 1}), (1, 2): ("b", 2, {1: 1}), (2, 4): ("c", 4, {2: 1, 3: 1})}
    begin(ledger, first)
    assert begin(ledger, {(0, 2): ("a", 1 ^ 2, {0: 1, 1: 1}), (2, 4): ("b", 4, {2: 1, 3: 1})}) == {"a": [], "b": []}
    assert begin(ledger, {(0, 2): ("a", 1 ^ 2, {0: 1, 1: 1}), (2, 4): ("a", 8, {1: 1, 2: 1})}) == {"a": [1, 2]}
    assert ledger.staged == {(0, 0), (0, 1), (0, 2)}


def test_a_lost_writer_costs_only_the_boxes_that_its_items_touch():
    assert play().storer.sums == BOXES
    assert BOXES < play(in_the_round("kill", 2)).storer.sums < 1.5 * BOXES


def test_the_simulator_notices_a_box_that_is_kept_from_another_attempt(monkeypatch):
    monkeypatch.setattr(storing, "remade", lambda old, new: ([], []))
    with pytest.raises(Violation, match="another attempt"):
        play(in_the_round("kill", 2), overlap=1)


def test_the_caller_stages_for_a_node_whose_disk_hangs():
    run = play(in_the_round("stall_round", 2))
    assert 0 < run.storer.by_the_caller <= BOXES / NODES and run.coordinator.reduction.rounds == 1


def test_a_node_whose_disk_has_refused_is_tried_again_ever_more_seldom():
    writers = Writers(0)
    for _ in range(MOST_REFUSALS):
        assert writers.may_stage("a", 0)
        writers.refused("a", 0)
    assert not writers.may_stage("a", 9) and writers.may_stage("a", 10) and writers.may_stage("b", 0)
    writers.refused("a", 10)
    assert not writers.may_stage("a", 29) and writers.may_stage("a", 30)
