"""A node that inherits a piece does not map its items."""

import pytest

from treefold._engine.core.form import Form
from treefold._engine.core.messages import Admit, Copy, Flow, Orders, Peer, RetryPlan, Round
from treefold._engine.core.node.commands import FetchPiece, SendStatus, StartTask
from treefold._engine.core.node.scheduler import Scheduler

LEAVER, FORM = Peer("leaver", "127.0.0.1:1"), Form(1000)


def only(kind, commands):
    return [command for command in commands if isinstance(command, kind)]


@pytest.mark.parametrize("first", ["round", "handover"])
def test_an_heir_maps_nothing_while_a_round_merges_the_piece_that_it_inherits(first):
    node = Scheduler(2, 10**9)

    def obey(serial, wanted, plan=None, inherited=()):
        node.heard("driver", Orders("job", serial, wanted, [], None, RetryPlan(), plan, copies=[*inherited]), 0)
        return node.decide(0)

    node.heard("driver", Admit("job", 2, [], 0, 0, 0, b""), 0)
    obey(1, [(0, 1)])
    node.inputs_ready("job", 0)
    (start,) = only(StartTask, node.decide(0))
    node.task_done(start.task, start.worker, FORM, 1.0, 0)

    plan = Round(1, 0, 1, [], 10.0, [(0, 1)], [(0, 2)], [Flow((1, 2), 1, LEAVER)])
    inheritance = {"wanted": [(0, 2)], "plan": plan, "inherited": [Copy((1, 2), LEAVER, FORM, 1, 10.0)]}
    commands = obey(2, [(0, 1)], plan) if first == "round" else obey(2, **inheritance)
    (borrowed,) = (fetch for fetch in only(FetchPiece, commands) if fetch.round)
    node.fetched("job", borrowed.value, FORM.nbytes)
    commands = node.decide(0) + obey(3, **inheritance) + node.decide(1)

    assert [start.task.kind for start in only(StartTask, commands)] == ["merge"]
    assert only(SendStatus, commands)[-1].status.done == [(0, 1)]  # or the leaving node would be let go too soon


def test_a_short_last_span_does_not_wait_for_a_sibling_that_has_become_a_piece():
    node = Scheduler(3, 10**9)
    node.heard("driver", Admit("job", 3, [], 0, 0, 0, b""), 0)
    node.heard("driver", Orders("job", 1, [(0, 3)], [], None, RetryPlan(), None, order=[(2, 3)], piece_items=2), 0)
    node.decide(0)
    node.inputs_ready("job", 0)
    while starts := only(StartTask, node.decide(0)):
        for start in starts:
            node.task_done(start.task, start.worker, FORM, 1.0, 0)
    assert (0, 3) in node.jobs["job"].folding.shelf.pieces
