"""The check of fn takes time that its items do not."""

import pytest

from treefold._engine.core.form import Checking, Form
from treefold._engine.core.messages import Admit, Work
from treefold._engine.core.node.sizing import TASK_S, Sizing


def most_items(checking, unstarted):
    """After 64 items of 10 ms."""
    sizing = Sizing(Admit("job", 10_000, [], 0, 0, 0, b""), 4, 1 << 30, Work())
    sizing.measure((0, 64), Form(8), 0.64 + checking.seconds, checking)
    assert sizing.item_s == pytest.approx(0.01)
    return sizing.most_items(TASK_S, unstarted)


def test_a_slow_check_does_not_shorten_the_next_task():
    assert most_items(Checking(5.0), 1000) == most_items(Checking(), 1000) == 16


def test_a_slow_look_lengthens_tasks_but_leaves_the_other_workers_their_share():
    assert [most_items(Checking(0.2, 0.2), left) for left in (9000, 1000, 100)] == [512, 64, 16]


@pytest.mark.parametrize(("item_s", "threads"), [(2.4, 2), (0.1, 32), (60, 1)])
def test_an_add_gets_the_threads_that_keep_up_with_fn(item_s, threads):
    sizing = Sizing(Admit("job", 10_000, [], 0, 0, 0, b""), 32, 1 << 36, Work())
    sizing.measure((0, 1), Form(400_000_000), item_s, Checking())
    assert sizing.add_threads(8 * 399_000_000) == threads
