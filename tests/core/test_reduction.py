"""When a round's flows go through the driver, and what a new round keeps of the last."""

import msgspec
import pytest

from treefold._engine.core.form import Form
from treefold._engine.core.job.goals import Goals
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.pieces import Pieces
from treefold._engine.core.job.reduction import Reduction
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.messages import Admit

MB = 1 << 20
FORM = Form(400 * MB, b"alike", 400 * MB)


def cluster(nodes, form=FORM, **admitted):
    members = {f"n{i:03}": Member(f"n{i:03}", f"host{i}", 1, 0.0, 1.5) for i in range(nodes)}
    roster = Roster(Goals(nodes))
    roster.members |= members
    reduction = Reduction(Admit("job", nodes, [1], 0, 0, 0, b"", **admitted), roster, Pieces(roster))
    for i, member in enumerate(members.values()):
        reduction._pieces.note(member, {(i, i + 1): form})
    return members, reduction


def relayed_after_cutting_all(members, reduction, now):
    for member in members.values():
        member.cut_from = set(members) - {member.id}
    reduction.collection_broke(reduction.rounds, now - 1)
    assert reduction.plan(list(members.values()), now, changed=reduction.has_news(have_nodes_changed=True))
    return sum(flow.peer.via_driver for member in members.values() for flow in member.ordered.round.inbound)


def test_a_few_cut_links_are_relayed_at_once():
    assert relayed_after_cutting_all(*cluster(4), now=1) == 8


def test_hundreds_of_time_outs_are_relayed_only_if_they_recur():
    members, reduction = cluster(64)
    relayed = [relayed_after_cutting_all(members, reduction, now) for now in range(1, 5)]
    assert relayed[0] == 0
    assert relayed[-1] > 300
    assert reduction.rounds == 4


@pytest.mark.parametrize("reads", [[], [1]])
def test_a_whole_round_that_has_lost_a_piece_makes_way_for_the_repair_of_persisted_items(reads):
    members, reduction = cluster(3, Form(64), reads=reads)
    reduction.plan([*members.values()], 0, changed=reduction.has_news(have_nodes_changed=True))
    reduction._pieces.note(members["n001"], {})
    reduction.collection_broke(reduction.rounds, 1)
    for now, is_kept in ((2, True), (60, not reads)):
        reduction.plan([*members.values()], now, changed=reduction.has_news(have_nodes_changed=True))
        assert [bool(member.ordered.round) for member in members.values()] == [is_kept] * 3


def test_a_round_avoids_a_node_that_has_missed_heartbeats_if_another_has_its_piece():
    members, reduction = cluster(3)
    reduction._pieces.note(members["n000"], {(0, 1): FORM, (2, 3): FORM})
    reduction.plan([*members.values()], 0, changed=reduction.has_news(have_nodes_changed=True))
    assert reduction.holders[2, 3] == "n002"
    members["n000"].heard.at = members["n001"].heard.at = 2.0
    reduction.collection_broke(reduction.rounds, 1.5)
    reduction.plan([*members.values()], 2, changed=False)
    assert reduction.holders[2, 3] == "n000" and not members["n002"].ordered.round


def strip(start, stop, **changes):
    blank = (64, start * MB), (stop * MB, 400 * MB)
    return msgspec.structs.replace(FORM, sparse=True, blank=blank, **changes)


def mapped_again(form):
    return msgspec.structs.replace(form, making=form.making + 1)


def hand_over(pieces, members, form):
    pieces.note(members["n000"], {(0, 1): FORM, (1, 2): form})
    pieces.note(members["n001"], {})


def hand_over_and_merge(pieces, members, form):
    pieces.note(members["n000"], {(0, 1): FORM, (0, 2): form})
    pieces.note(members["n001"], {})


def lose_a_holder(pieces, members, form):
    hand_over(pieces, members, mapped_again(form))


def make_a_piece_again(pieces, members, form):
    pieces.note(members["n001"], {(1, 2): mapped_again(form)})


def make_a_spare_copy(pieces, members, form):
    pieces.note(members["n002"], {(2, 3): FORM, (1, 2): form})


@pytest.mark.parametrize(
    ("event", "before", "after", "kept"),
    [
        (lose_a_holder, FORM, FORM, []),
        (make_a_piece_again, FORM, FORM, []),
        (make_a_spare_copy, FORM, FORM, [(1, 9)]),
        (hand_over, FORM, FORM, [(1, 9)]),
        (hand_over_and_merge, mapped_again(FORM), mapped_again(FORM), [(1, 9)]),
        (hand_over_and_merge, FORM, mapped_again(FORM), []),
        (lose_a_holder, strip(2, 4), strip(2, 4), [(1, 2), (4, 9)]),
        (make_a_piece_again, strip(2, 4), strip(6, 7), [(1, 2), (4, 6), (7, 9)]),
        (lose_a_holder, strip(2, 4), FORM, []),
        (lose_a_holder, FORM, strip(2, 4), []),
        (lose_a_holder, Form(8, is_absent=True), strip(2, 4), []),
        (lose_a_holder, strip(2, 4), strip(2, 4, side_bytes=64), []),
        (lose_a_holder, strip(2, 4), strip(2, 4, signature=b"other"), []),
    ],
)
def test_chunks_are_kept_only_where_no_replaced_piece_has_a_part_in_them(event, before, after, kept):
    members, reduction = cluster(3)
    reduction._pieces.note(members["n001"], {(1, 2): before})
    first = reduction.plan(list(members.values()), 0, changed=reduction.has_news(have_nodes_changed=True))
    reduction.collected(first.part.id, [(at * MB, (at + 1) * MB) for at in range(1, 9)], 1)
    event(reduction._pieces, members, after)
    for now in (2, 4):  # a round that brings nothing loses nothing either
        reduction.collection_broke(reduction.rounds, now - 1)
        part = reduction.plan(list(members.values()), now, changed=reduction.has_news(have_nodes_changed=True)).part
        reduction.collected(first.part.id, [(at * MB, (at + 1) * MB) for at in range(1, 99)], now)
        assert part.kept == [(start * MB, stop * MB) for start, stop in kept]
