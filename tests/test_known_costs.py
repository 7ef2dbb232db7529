"""What is remembered of the items' times."""

import pytest

from treefold._driver.known_costs import KnownCosts
from treefold._engine.core.job.costs import ItemTimes


@pytest.mark.parametrize(
    ("calls", "expected"),
    [
        ([[1, 1, 1, 5]], [1, 1, 1, 5]),
        ([[1, 1, 1, 5], [5, 1, 1, 1]], [1, 1, 1, 1]),
        ([[1, 1, 1, 5], [2, 2, 2, 10]], [2, 2, 2, 10]),
        ([[1, 1, 1, 5], [5, 1, 1, 1], [5, 1, 1, 1]], [5, 1, 1, 1]),
    ],
)
def test_an_item_is_long_only_if_it_was_so_in_both_of_the_last_two_calls(calls, expected):
    known = KnownCosts()
    for seconds in calls:
        known.recall("kind", times := ItemTimes(4), workers=1)
        times.add([(item, item + 1, each) for item, each in enumerate(seconds)])
    assert known.recall("kind", ItemTimes(4), workers=1).tolist() == expected
