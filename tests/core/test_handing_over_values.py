"""A leaving node's persisted values, as the driver and the node decide about them."""

from treefold._engine.core.blocks import DIGEST_BYTES, digest
from treefold._engine.core.holdings import Holdings
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.node.store import Store
from treefold._engine.core.parcels import Holds, Parcel
from treefold._engine.core.timings import ABSENCE_S, LINGER_S

PARCEL = Parcel(1, 0, 1, b"", 100)


def drained(holders, answering):
    """The first holder leaves."""
    (holdings := Holdings()).begin(1, "values", [], "call")
    holdings.note_nodes({node: node for node in answering})
    for node in holders:
        holdings.heard(node, Holds(1, [PARCEL], [], False, node == holders[0]))
    return holdings


def asked_to_fetch(holdings):
    return [each.node for each in holdings.decide() if each.keep.fetch]


def test_what_a_full_node_refuses_is_offered_to_the_others():
    holdings, asked = drained("a", "abcd"), []
    while takers := asked_to_fetch(holdings):
        asked += takers
        holdings.heard(takers[0], Holds(1, [], [PARCEL], False, False))
    assert sorted(asked[:3]) == ["b", "c", "d"]


def test_a_silent_nodes_copy_does_not_count():
    assert asked_to_fetch(drained("ab", "ac")) == ["c"]


def test_the_value_of_a_long_last_item_gets_the_whole_wait():
    (store := Store(Ledger(1 << 30, []), [])).connected("driver")
    store.leave(0)
    store.stored(store.reserve("driver", PARCEL.nbytes, 1 << 20)[0], PARCEL)
    store.report()
    assert [store.is_needed(1000 + share * ABSENCE_S) for share in (0, 0.9, 1.1)] == [True, True, False]


def test_an_irreplaceable_value_whose_node_is_gone_as_the_call_ends_is_made_anew():
    series, digests = (holdings := Holdings()).begin(1, "values", [], "call"), bytes(DIGEST_BYTES)
    holdings.heard("a", Holds(1, [Parcel(1, 0, 1, digest(memoryview(digests)), 100, True)], [], False, False))
    holdings.gone("a")
    holdings.note_nodes({"b": "b"})
    holdings.finish(series, digests, 1.0, 1e9)
    assert not holdings.settle(series)
    holdings.decide()
    assert not holdings.settle(series)
    assert [(each.items, each.digests) for each in holdings.decide()] == [([(0, 1)], digests)]


def test_a_node_on_demand_gives_the_heir_of_an_irreplaceable_value_time_to_start():
    (store := Store(Ledger(1 << 30, []), [])).connected("driver")
    store.stored(store.reserve("driver", 100, 1 << 20)[0], Parcel(1, 0, 1, b"", 100, True))
    store.may_get_an_heir = True
    store.leave(0)
    store.report()
    assert [store.is_needed(share * LINGER_S) for share in (0.9, 1.1)] == [True, False]
