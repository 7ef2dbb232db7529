"""Whom the watch blames, for flows of known rates."""

from types import SimpleNamespace

import pytest

from treefold._engine.core.job.link_watch import LinkWatch
from treefold._engine.core.messages import DRIVER, Traffic, TreeTraffic

RATE = 50_000_000
NODES = [f"n{k}" for k in range(12)]
SOURCES = dict.fromkeys(NODES, (DRIVER, DRIVER)) | {
    "n1": ("n0", DRIVER),
    "n2": ("n0", DRIVER),
    "n4": ("n3", DRIVER),
}


def watch(rates, racks=(), ratio=1):
    """`rates` has those flows whose decoded and encoded rates are not the usual, as shares of it."""
    links = LinkWatch(32 << 10)
    for second in range(1, 6):
        for node in NODES:
            shares = [rates.get((node, tree), (1, 1)) for tree in (0, 1)]
            trees = [TreeTraffic(int(a * ratio * RATE * second), on_wire=int(b * RATE * second)) for a, b in shares]
            links.observe(node, SimpleNamespace(clock=second, traffic=Traffic(trees)), SOURCES[node])
        culprits = links.culprits(lambda node: node in racks)
    return culprits, links.link_rate


SLOW = (0.1, 0.1)


@pytest.mark.parametrize(
    ("rates", "racks", "culprits"),
    [
        pytest.param({("n5", 0): SLOW, ("n5", 1): SLOW}, (), {"n5"}, id="a slow receiver"),
        pytest.param({("n1", 0): SLOW, ("n2", 0): SLOW}, (), {"n0"}, id="a slow source"),
        pytest.param({("n4", 0): SLOW}, (), {"n3"}, id="a slow source of one"),
        pytest.param({("n4", 0): SLOW}, ("n4",), set(), id="a full uplink"),
        pytest.param({("n1", 0): SLOW}, (), set(), id="a full uplink that nobody has named"),
        pytest.param({("n5", 0): (0.1, 1), ("n5", 1): (0.1, 1)}, (), set(), id="a part that shrinks less"),
        pytest.param({("n5", 0): (1, 0.1), ("n5", 1): (1, 0.1)}, (), set(), id="a part that shrinks more"),
    ],
)
def test_only_a_slow_link_is_blamed(rates, racks, culprits):
    assert watch(rates, racks)[0] == culprits


@pytest.mark.parametrize(("ratio", "link_rate"), [(1, 2 * RATE), (3, 2 * RATE), (200, 0)])
def test_compression_does_not_pass_for_a_fast_link(ratio, link_rate):
    assert watch({}, ratio=ratio)[1] == link_rate


def test_a_link_that_stood_still_for_one_window_has_a_rate():
    """With none, the node would never be worth an item."""
    links = LinkWatch(32 << 10)
    for second in range(1, 4):
        for node in NODES:
            received = RATE * (1 if node == "n5" else second)
            traffic = Traffic([TreeTraffic(received, on_wire=received) for _ in range(2)])
            links.observe(node, SimpleNamespace(clock=second, traffic=traffic), SOURCES[node])
    assert links.culprits(lambda node: "") == {"n5"}
    assert 0 < links.crawl_rate("n5") < RATE / 10


def rates_read(received_by):
    """The link's rate after each second, in which every flow has got so far."""
    links = LinkWatch(32 << 10)
    for second, received in enumerate(received_by):
        for node in NODES:
            traffic = Traffic([TreeTraffic(received, on_wire=received) for _ in range(2)])
            links.observe(node, SimpleNamespace(clock=second, traffic=traffic), SOURCES[node])
        assert not links.culprits(lambda node: "")
        yield links.link_rate


def test_the_wait_for_a_deep_trees_first_bytes_is_no_rate():
    assert [*rates_read([0, 1000, 1000 + RATE])] == [0, 0, 2 * RATE]


def test_a_rate_that_was_far_too_low_is_corrected_by_the_next_window():
    assert [*rates_read([1000, 2000, 2000 + RATE])] == [0, 2000, 2 * RATE]
