import functools
from collections import Counter

from generated import for_all
from hypothesis import strategies as st

from simulator.values import op, reference
from treefold._engine.core.form import Form
from treefold._engine.core.job.rounds import buffer_bytes, plan_round, stripe_bytes, why_whole
from treefold._engine.core.messages import DRIVER, Peer, Round
from treefold._engine.core.tree import children, length

DENSE, SLIVER = Form(1 << 30, b"a", 1 << 30), Form(1 << 20, b"a", 1 << 30, sparse=True)
periods = st.sampled_from([1, 2, 4, 8, 16, 32])


@st.composite
def tilings(draw):
    count, random = draw(st.integers(1, 100)), draw(st.randoms(use_true_random=False))

    def cut(span):
        if length(span) == 1 or random.random() < 0.15:
            return [span]
        return [piece for child in children(span) for piece in cut(child)]

    nodes = draw(st.integers(1, 30))
    return count, {span: f"node{random.randrange(nodes)}" for span in cut((0, count))}


def plan(count, holders, period, stand_ins=(), form=DENSE, absent=()):
    forms = {span: form for span in holders if span not in absent}
    new_part = functools.partial(Round, 1, 1024, period, [], 1.0)
    return plan_round((0, count), holders, new_part, lambda _, source: Peer(source), dict(stand_ins), forms)


def busiest(parts, direction):
    """In results."""
    flows = (getattr(part, direction) for part in parts.values())
    return max(sum(flow.phases.bit_count() for flow in each) for each in flows) / parts[DRIVER].period


def value(parts, node, span, phase):
    part = parts[node]
    if span in part.pieces:
        return reference(0, *span)
    if flows := [flow for flow in part.inbound if flow.span == span and flow.phases >> phase & 1]:
        (flow,) = flows
        return value(parts, flow.peer.id, span, phase)
    assert span in part.merges
    return op(*(value(parts, node, child, phase) for child in children(span)))


@for_all(tilings(), periods, st.sampled_from([DENSE, SLIVER]))
def test_every_phase_follows_the_tree(tiling, period, form):
    count, holders = tiling
    parts = plan(count, holders, period, form=form)
    assert {value(parts, DRIVER, (0, count), phase) for phase in range(period)} == {reference(0, 0, count)}
    assert {span: node for node, part in parts.items() for span in part.pieces} == holders


@for_all(tilings(), periods)
def test_both_ends_know_of_each_flow(tiling, period):
    parts = plan(*tiling, period).items()
    sent = Counter((node, flow.peer.id, flow.span, flow.phases) for node, part in parts for flow in part.outbound)
    pulled = Counter((flow.peer.id, node, flow.span, flow.phases) for node, part in parts for flow in part.inbound)
    assert sent == pulled
    assert set(sent.values()) == {1}


@for_all(tilings(), periods)
def test_a_node_sends_no_more_than_it_holds_and_the_driver_gets_one_partial(tiling, period):
    parts = plan(*tiling, period)
    for part in parts.values():
        assert sum(flow.phases.bit_count() for flow in part.outbound) <= period * len(part.pieces)
    assert sum(flow.phases.bit_count() for flow in parts[DRIVER].inbound) == period


@for_all(tilings(), st.sets(st.integers(0, 30)))
def test_a_shunned_node_does_no_merges(tiling, numbers):
    count, holders = tiling
    shunned = {f"node{number}" for number in numbers}
    parts = plan(count, holders, 1, dict.fromkeys(shunned, "stand-in"))
    assert value(parts, DRIVER, (0, count), 0) == reference(0, 0, count)
    assert not any(part.merges for node, part in parts.items() if node in shunned)


def test_stripes_load_all_links_alike():
    parts = plan(32, {(item, item + 1): f"node{item}" for item in range(32)}, period=32)
    received = {sum(flow.phases.bit_count() for flow in part.inbound) for node, part in parts.items() if node != DRIVER}
    assert received == {31}


@for_all(st.integers(2, 300), st.integers(1, 5000))
def test_spans_of_two_lengths_load_no_link_much_beyond_the_drivers(nodes, each):
    spans = [(0, nodes * each)]
    while len(spans) < nodes:
        spans.remove(longest := max(spans, key=length))
        spans += children(longest)
    parts = plan(nodes * each, {span: f"node{span}" for span in spans}, period=32)
    assert busiest(parts, "inbound") <= 1.25


def test_a_node_that_lost_its_last_item_gets_that_back_and_sends_one_partial():
    holders = {(0, 8): "victim", (8, 12): "victim", (12, 14): "victim", (14, 15): "victim", (15, 16): "thief"}
    parts = plan(16, holders, period=8)
    assert (busiest(parts, "inbound"), busiest(parts, "outbound")) == (1, 1)


def test_slivers_are_merged_without_being_shared_out():
    parts = plan(4, {(item, item + 1): f"node{item}" for item in range(4)}, period=4, form=SLIVER)
    assert sum(len(part.outbound) for part in parts.values()) == 4


def test_slivers_that_lie_on_each_other_stay_light_however_many_are_merged():
    form = Form(1 << 25, b"a", 1 << 30, sparse=True, blank=((1 << 25, 1 << 30),))
    parts = plan(64, {(item, item + 1): f"node{item}" for item in range(64)}, period=32, form=form)
    assert [flow.blank for flow in parts.pop(DRIVER).inbound] == [()]
    assert [flow.blank for part in parts.values() for flow in part.inbound] == [form.blank] * 63


def test_a_node_whose_piece_is_absent_takes_no_part():
    parts = plan(4, {(item, item + 1): f"node{item}" for item in range(4)}, period=4, absent=[(1, 2)])
    assert parts.keys() == {DRIVER, "node0", "node2", "node3"}
    assert all(part.absent == [(1, 2)] for part in parts.values() if (0, 4) in part.merges)


def test_a_fast_link_gets_larger_chunks_but_still_several_periods():
    rates = (None, 12.5e6, 125e6, 600e6, 1e11)
    assert [stripe_bytes(20_000_000, 8, 1 << 33, rate) >> 10 for rate in rates] == [64, 64, 128, 512, 512]


def test_a_deep_tree_on_a_slow_link_gets_smaller_chunks():
    cases = (100, 62.5e6), (1000, 62.5e6), (1000, 1250e6), (1000, None)
    sizes = [stripe_bytes(400_000_000, pieces, 1 << 33, rate) >> 10 for pieces, rate in cases]
    assert sizes == [1024, 256, 1024, 1024]


def test_only_a_shallow_tree_with_room_for_their_buffers_gets_large_chunks():
    assert [stripe_bytes(400_000_000, pieces, 1 << 37) >> 20 for pieces in (3, 7, 16, 300)] == [4, 2, 1, 1]
    assert [stripe_bytes(400_000_000, 3, gib << 30) >> 20 for gib in (2, 4, 8)] == [1, 2, 4]
    assert [stripe_bytes(400_000_000, 3, 1 << 37, rate) >> 20 for rate in (125e6, 1250e6)] == [1, 4]
    part = plan(3, {(item, item + 1): f"node{item}" for item in range(3)}, period=4)["node0"]
    part.chunk_bytes = 4 << 20
    assert buffer_bytes(part, 400_000_000, 8 << 30) == 64 * part.chunk_bytes


def test_only_partials_of_one_signature_are_striped():
    assert why_whole([Form(8, b"a"), Form(4, b"a")]) == ""
    assert "differ" in why_whole([Form(8, b"a"), Form(8, b"b")])
    assert why_whole([Form(8, b"a"), Form(8, why_whole="it is a list")]) == "it is a list"
