import copy
from collections import Counter
from itertools import pairwise
from math import inf

import numpy as np
import pytest
from generated import for_all
from hypothesis import strategies as st

from treefold._engine.core import ranges
from treefold._engine.core.job.costs import Costs
from treefold._engine.core.job.layout import Load, count_pieces, one_span_each, spread
from treefold._engine.core.job.stealing import steal
from treefold._engine.core.tree import cover, length

counts = st.integers(1, 10**7)
clusters = st.lists(st.integers(1, 64), min_size=1, max_size=40).map(
    lambda slots: {f"node{index}": n for index, n in enumerate(slots)}
)
hints = st.lists(st.sampled_from([0.0, 1e-300, 1e300]) | st.floats(0, 100), min_size=1, max_size=300)
any_costs = counts.map(Costs) | hints.map(lambda hint: Costs(len(hint), np.array(hint)))
TARGET = {f"node{index}": 32 for index in range(300)}


def is_subtree(span, count):
    return list(cover(*span, count)) == [span]


def tile_exactly(spans, expected):
    return ranges.union(spans) == expected and ranges.size(spans) == ranges.size(expected)


def load(node, slots=4, unstarted=(), unit_s=1.0, costs=None, **fields):
    unstarted, costs = list(unstarted), costs or Costs(1 << 30)
    return Load(
        node, slots, unit_s, unstarted, ranges.size(unstarted), costs.total(unstarted), **{"pieces": 1} | fields
    )


def first_loads(costs, slots, **fields):
    layout = one_span_each(costs, slots)
    spans = {node: [layout[node]] if node in layout else [] for node in slots}
    return [load(node, n, spans[node], costs=costs, unsent=spans[node], **fields) for node, n in slots.items()]


def flat(shares):
    return [span for spans in shares.values() for span in spans]


@for_all(any_costs, clusters)
def test_the_first_layout_gives_out_every_item_once_in_subtrees(costs, slots):
    layout = one_span_each(costs, slots)
    assert layout.keys() <= slots.keys()
    assert tile_exactly(layout.values(), [(0, costs.count)])
    assert all(is_subtree(span, costs.count) for span in layout.values())


def test_the_target_job_uses_every_node_and_no_span_is_over_4096():
    layout = one_span_each(Costs(1_200_000), TARGET)
    assert len(layout) == 300
    assert max(map(length, layout.values())) == 4096


def test_each_rack_has_one_run_of_items_and_about_its_share():
    layout = one_span_each(Costs(1_200_000), TARGET)
    racks = [[layout[f"node{index}"] for index in range(first, first + 30)] for first in range(0, 300, 30)]
    assert all(len(ranges.union(spans)) == 1 and 116_000 < ranges.size(spans) < 124_000 for spans in racks)


@for_all(any_costs, clusters, st.floats(0, 10), st.data())
def test_orphans_are_given_out_once_in_subtrees(costs, slots, piece_s, data):
    marks = sorted(data.draw(st.sets(st.integers(0, costs.count), min_size=2, max_size=6)))
    orphans = list(zip(marks[::2], marks[1::2], strict=False))
    given_out = flat(spread(orphans, costs, [load(node, n) for node, n in slots.items()], 1.0, piece_s))
    assert tile_exactly(given_out, orphans)
    assert all(is_subtree(span, costs.count) for span in given_out)


def test_a_lost_span_is_shared_by_the_survivors():
    shares = spread([(0, 64)], Costs(1024), [load(f"node{index}") for index in range(16)], 1.0, 0.25)
    assert Counter(map(length, flat(shares))) == {4: 16}
    assert len(shares) == 16


@pytest.mark.parametrize("lost", [1, 30])
@pytest.mark.parametrize("freer_s", [0.2, 12])
def test_short_spans_do_not_pile_up_on_nodes_that_are_freer(lost, freer_s):
    loads = [load(f"n{i}", 2, unit_s=0.01, free_in_s=0.0 if i < 4 else freer_s) for i in range(300 - lost)]
    shares = spread([(0, 4096 * lost)], Costs(1_200_000), loads, 0.01, 0.25)
    assert max(map(len, shares.values())) <= (3 if lost > 1 else 1 if freer_s < 1 else 2)
    even_s = (sum(one.free_in_s for one in loads) + 4096 * lost * 0.01 / 2) / len(loads)
    assert all(one.finish_s(n := ranges.size(shares.get(one.node, [])), n * 0.01) < even_s + 1 for one in loads)


@for_all(any_costs, clusters, st.floats(1e-3, 10), st.sampled_from([0, inf]), st.data())
def test_only_nodes_with_room_steal_and_only_unstarted_subtrees(costs, slots, piece_s, lead_s, data):
    layout, loads = one_span_each(costs, slots), []
    for node, n in slots.items():
        start, stop = layout.get(node, (0, 0))
        start = data.draw(st.just(stop) | st.integers(start, stop))
        unit_s, can_take = data.draw(st.floats(1e-6, 10)), data.draw(st.booleans())
        loads.append(load(node, n, [(start, stop)] if start < stop else [], unit_s, costs, can_take=can_take))
    before = {one.node: one for one in copy.deepcopy(loads)}
    moves = [*steal(costs, loads, piece_s, lead_s=lead_s)]
    spans = [move.span for move in moves]
    assert tile_exactly(spans, ranges.union(spans))
    for move in moves:
        assert is_subtree(move.span, costs.count) and move.victim != move.thief
        assert ranges.contains(before[move.victim].unstarted, move.span)
        assert before[move.thief].can_take and (lead_s or not before[move.thief].unstarted)


@pytest.mark.parametrize(("piece_s", "takers"), [(60.0, {"left"}), (0.01, {"left", "a", "b"})])
def test_a_lost_span_goes_to_its_siblings_holder_if_a_further_piece_costs_more_than_sharing_saves(piece_s, takers):
    loads = [load("a", unsent=[(0, 64)]), load("b", unsent=[(64, 128)]), load("left", unsent=[(128, 192)])]
    assert spread([(192, 256)], Costs(256), loads, 1.0, piece_s).keys() == takers


def test_two_equally_late_nodes_are_both_helped():
    loads = [load("a", unstarted=[(0, 512)]), load("b", unstarted=[(512, 1024)]), load("c"), load("d")]
    assert {move.span for move in steal(Costs(1024), loads, 0.1)} == {(256, 512), (768, 1024)}


def test_nothing_moves_if_the_further_partial_costs_more_than_it_saves():
    assert [*steal(Costs(64), [load("a", unstarted=[(0, 64)]), load("b")], piece_s=60)] == []


def test_a_thief_prefers_a_victim_in_its_own_rack():
    loads = [load("far", 4, [(0, 512)], rack="1"), load("near", 4, [(512, 1000)], rack="2"), load("thief", rack="2")]
    assert [move.victim for move in steal(Costs(1024), loads, 0.1)] == ["near"]


@pytest.mark.parametrize(("piece_s", "finish_s", "most_pieces"), [(0.32, 375, 7), (6.4, 384, 1)])
def test_few_thieves_even_out_the_target_job_in_few_pieces_if_the_links_are_fast(piece_s, finish_s, most_pieces):
    costs = Costs(1_200_000)
    loads = first_loads(costs, TARGET, unit_s=3.0)
    while [*steal(costs, loads, piece_s, lead_s=400)]:
        for one in loads:
            one.can_take = True
    assert max(one.finish_s() for one in loads) == finish_s
    assert max(one.pieces for one in loads) <= most_pieces


def test_the_pieces_of_a_range_are_counted():
    assert count_pieces([(0, 7), (8, 16)], 16) == 4


@for_all(hints, st.integers(1, 8), st.data())
def test_a_nodes_order_has_each_of_its_items_once_or_leaves_them_all_in_index_order(hint, slots, data):
    marks = sorted(data.draw(st.sets(st.integers(0, len(hint)), min_size=2, max_size=6)))
    items = list(zip(marks[::2], marks[1::2], strict=False))
    order = Costs(len(hint), np.array(hint)).order(items, slots)
    assert not order or tile_exactly(order, items)


def test_a_long_item_at_the_end_begins_early_and_the_others_keep_their_order():
    order = Costs(1000, np.array([1.0] * 999 + [50.0])).order([(0, 1000)], 4)
    at = order.index((999, 1000))
    assert 200 < ranges.size(order[at:]) < 500
    assert all(left[1] == right[0] for left, right in pairwise(order[:at] + order[at + 1 :]))


def test_noise_in_the_costs_does_not_change_the_first_layout():
    noisy = Costs(1_200_000, np.random.default_rng(0).lognormal(0, 0.5, 1_200_000))
    assert noisy.is_known and one_span_each(noisy, TARGET) == one_span_each(Costs(1_200_000), TARGET)


@pytest.mark.timeout(20)
def test_orphans_are_shared_out_whatever_their_pace():
    shares = spread([(0, 16)], Costs(16), [Load("a", 2, -1.0), Load("b", 2, -1.0)], -1.0, 0.1)
    assert ranges.union(*shares.values()) == [(0, 16)]


def test_the_least_span_is_fewer_items_where_they_are_costly_even_among_many_cheap_orphans():
    hint = np.ones(1 << 14)
    hint[:32] = 10
    loads = [Load(f"node{index}", 8, 10.0, least_items=32) for index in range(200)]
    spans = flat(spread([(0, 32), (1024, 2048)], Costs(len(hint), hint), loads, 10.0, 0.01))
    assert {length(span) for span in spans if span[0] < 32} == {8}
    assert min(length(span) for span in spans if span[0] >= 32) >= 32
