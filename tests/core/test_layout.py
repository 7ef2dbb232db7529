import copy
from collections import Counter

from generated import for_all
from hypothesis import strategies as st

from treefold._core import ranges
from treefold._core.job.layout import Load, one_span_each, spread, steal
from treefold._core.tree import cover, length

counts = st.integers(1, 10**7)
clusters = st.lists(st.integers(1, 64), min_size=1, max_size=40).map(
    lambda slots: {f"node{index}": n for index, n in enumerate(slots)}
)


def is_subtree(span, count):
    return list(cover(*span, count)) == [span]


def tile_exactly(spans, expected):
    return ranges.union(spans) == expected and ranges.size(spans) == ranges.size(expected)


def load(node, slots=4, unstarted=(), item_s=1.0, can_take=True):
    return Load(node, slots, list(unstarted), item_s, free_in_s=0.0, pieces=1, can_take=can_take)


@for_all(counts, clusters)
def test_the_first_layout_gives_out_every_item_once_in_subtrees(count, slots):
    layout = one_span_each(count, slots)
    assert layout.keys() <= slots.keys()
    assert tile_exactly(layout.values(), [(0, count)])
    assert all(is_subtree(span, count) for span in layout.values())


def test_the_target_job_uses_every_node_and_no_span_is_over_4096():
    layout = one_span_each(1_200_000, {f"node{index}": 32 for index in range(300)})
    assert len(layout) == 300
    assert max(map(length, layout.values())) == 4096


@for_all(st.integers(2, 10**6), clusters, st.data())
def test_orphans_are_given_out_once_in_subtrees(count, slots, data):
    marks = sorted(data.draw(st.sets(st.integers(0, count), min_size=2, max_size=6)))
    orphans = list(zip(marks[::2], marks[1::2], strict=False))
    given_out = [span for _, span in spread(orphans, count, [load(node, n) for node, n in slots.items()])]
    assert tile_exactly(given_out, orphans)
    assert all(is_subtree(span, count) for span in given_out)


def test_a_lost_span_is_shared_by_the_survivors():
    given_out = spread([(0, 64)], 1024, [load(f"node{index}") for index in range(16)])
    assert Counter(length(span) for _, span in given_out) == {4: 16}
    assert len({node for node, _ in given_out}) == 16


@for_all(counts, clusters, st.floats(0, 10), st.data())
def test_only_idle_nodes_steal_and_only_unstarted_subtrees(count, slots, transfer_s, data):
    layout, loads = one_span_each(count, slots), []
    for node, n in slots.items():
        start, stop = layout.get(node, (0, 0))
        start = data.draw(st.just(stop) | st.integers(start, stop))
        item_s, can_take = data.draw(st.floats(1e-6, 10)), data.draw(st.booleans())
        loads.append(load(node, n, [(start, stop)] if start < stop else [], item_s, can_take))
    before = {one.node: one for one in copy.deepcopy(loads)}
    moves = steal(count, loads, 1.0, transfer_s)
    spans = [move.span for move in moves]
    assert tile_exactly(spans, ranges.union(spans))
    for move in moves:
        assert is_subtree(move.span, count)
        assert ranges.contains(before[move.victim].unstarted, move.span)
        assert before[move.thief].can_take and not before[move.thief].unstarted


def test_two_equally_late_nodes_are_both_helped():
    loads = [load("a", unstarted=[(0, 512)]), load("b", unstarted=[(512, 1024)]), load("c"), load("d")]
    assert {move.span for move in steal(1024, loads, 1.0, 0.1)} == {(256, 512), (768, 1024)}


def test_nothing_moves_if_the_further_partial_costs_more_than_it_saves():
    assert steal(64, [load("a", unstarted=[(0, 64)]), load("b")], 1.0, transfer_s=60) == []


def test_short_spans_do_not_pile_up_on_nodes_that_look_a_moment_freer():
    loads = [Load(f"n{i}", 2, [], 0.01, 0.0 if i < 4 else 0.2, pieces=1, can_take=True) for i in range(299)]
    given = [node for node, _ in spread([(0, 4096)], 1_200_000, loads)]
    assert len(given) == len(set(given)) == 256
