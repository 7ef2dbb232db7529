"""What a node carries from one call to the next of the same code. A wrong guess may cost only time."""

from math import inf
from random import Random

import pytest

from simulator.scenario import FIRST_WITH_DEPARTURES
from simulator.seeds import try_seed
from treefold._engine.core.blocks import DIGEST_BYTES
from treefold._engine.core.form import Checking, Form
from treefold._engine.core.messages import Admit, End, Names, Orders, RetryPlan
from treefold._engine.core.node.commands import AddBlocks, Discard, StartTask
from treefold._engine.core.node.ledger import least_bytes
from treefold._engine.core.node.needs import KnownNeeds
from treefold._engine.core.node.scheduler import Scheduler
from treefold._engine.core.node.sizing import Precedent
from treefold._engine.core.tree import length

WORKERS, MB = 8, 1 << 20
NUMBER, PURE = Form(100, is_a_number=True), Checking(may_have_written=False)


@pytest.fixture
def node():
    return Scheduler(WORKERS, 64 << 30)


def call(node, count=32, item_s=0.01, form=NUMBER, checking=PURE, model="model", kind=0, driver="driver", nbytes=MB):
    """Gives the node's commands."""
    node.heard(driver, Admit("job", count, [nbytes], 0, 0, 0, b"", kind=kind), 0)
    node.heard(driver, Names("job", 0, model.encode().ljust(DIGEST_BYTES) * (nbytes // MB)), 0)
    node.heard(driver, Orders("job", 1, [(0, count)], [], None, RetryPlan(), None), 0)
    commands = node.decide(0)
    assert any(isinstance(each, AddBlocks) for each in commands)
    node.inputs_ready("job", 0)
    while runs := [each for each in node.decide(0) if isinstance(each, StartTask)]:
        commands += runs
        for run in runs:
            node.task_done(run.task, run.worker, form, item_s * length(run.task.span), 0, checking)
    assert [*node.jobs["job"].folding.shelf.pieces] == [(0, count)]
    node.heard(driver, End("job"), 0)
    return commands + node.decide(0)


def maps(commands):
    return [each.task for each in commands if isinstance(each, StartTask) and each.task.kind == "map"]


@pytest.mark.parametrize(("item_s", "lengths"), [(0.01, [4] * WORKERS), (1e-6, [32])])
def test_a_repeat_gives_each_worker_its_share_at_once(node, item_s, lengths):
    assert length(maps(call(node, item_s=item_s))[0].span) == 1
    assert [length(task.span) for task in maps(call(node, item_s=item_s))] == lengths


@pytest.mark.parametrize(
    "first",
    [
        {"item_s": 0.1},
        {"form": Form(MB)},
        {"checking": Checking(may_have_written=True)},
        {"count": 64},
        {"kind": 1},
        {"driver": "another"},
    ],
    ids=lambda first: next(iter(first)),
)
def test_after_any_other_call_it_begins_with_single_items(node, first):
    call(node, **first)
    assert [length(task.span) for task in maps(call(node))[:WORKERS]] == [1] * WORKERS


def test_a_first_leaf_has_its_place_unless_the_inputs_have_grown(node):
    leaf = Form(8 * MB, leaf_bytes=8 * MB, made_in_place=True)
    firsts = [maps(call(node, WORKERS, form=leaf, nbytes=nbytes))[0] for nbytes in (MB, MB, 8 * MB)]
    assert [task.output_bytes for task in firsts] == [0, 8 * MB, 0]


def dropped(commands):
    return "".join(name.decode().strip() for each in commands if isinstance(each, Discard) for name, _ in each.blocks)


@pytest.mark.parametrize(("models", "gone"), [("abcde", "abc"), ("ababab", ""), ("aabcd", "b"), ("abcabcabc", "abc")])
def test_a_model_goes_once_a_loop_has_moved_on_from_it(node, models, gone):
    assert "".join(dropped(call(node, model=model)) for model in models) == gone


@pytest.mark.parametrize("other", [{"kind": 1}, {"driver": "another"}])
def test_but_not_one_that_other_calls_use(node, other):
    call(node, model="a", **other)
    assert "".join(dropped(call(node, model=model)) for model in "abcd") == "b"


@pytest.mark.parametrize("first", [0, FIRST_WITH_DEPARTURES])
def test_seeds_keep_every_promise_whatever_the_last_call_was_like(first, monkeypatch):
    recall, followed = KnownNeeds.recall, []

    def recall_anything(needs, driver, admit, sizing):
        need = recall(needs, driver, admit, sizing)
        item_s, leaf_bytes = random.choice([(1e-6, 0), (1e-4, 0), (0.01, 0), (0.0, 4 * MB)])
        sizing.follow(Precedent(admit.count, least_bytes(admit), item_s, item_s if item_s == 1e-6 else inf, leaf_bytes))
        followed.append(sizing._guessed_item_s)
        return need

    monkeypatch.setattr(KnownNeeds, "recall", recall_anything)
    for seed in range(first, first + 25):
        random = Random(seed)
        assert not try_seed(seed)
    assert any(followed)
