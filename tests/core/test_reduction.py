"""When a round's flows go through the driver, and what a new round keeps of the last."""

from types import SimpleNamespace

import pytest

from treefold._core.form import Form
from treefold._core.job.member import Member
from treefold._core.job.reduction import Reduction
from treefold._core.job.roster import Roster
from treefold._core.messages import Admit

FORM = Form(400 << 20, b"alike", 400 << 20)


def cluster(nodes):
    members = {
        f"n{i:03}": Member(f"n{i:03}", f"host{i}", 1, 0.0, 0.0, 1.5, pieces={(i, i + 1): FORM}) for i in range(nodes)
    }
    roster = Roster()
    roster.members |= members
    reduction = Reduction(Admit("job", nodes, [1], 0, 0, 0, b""), roster)
    reduction.held_items = nodes
    return members, reduction


def relayed_after_cutting_all(members, reduction, now):
    for member in members.values():
        member.cut_from = set(members) - {member.id}
    reduction.collection_broke(reduction.rounds, now - 1)
    assert reduction.plan(list(members.values()), now, changed=True)
    return sum(flow.peer.via_driver for member in members.values() for flow in member.round.inbound)


def test_a_few_cut_links_are_relayed_at_once():
    assert relayed_after_cutting_all(*cluster(4), now=1) == 8


def test_hundreds_of_time_outs_are_relayed_only_if_they_recur():
    members, reduction = cluster(64)
    relayed = [relayed_after_cutting_all(members, reduction, now) for now in range(1, 5)]
    assert relayed[0] == 0
    assert relayed[-1] > 300
    assert reduction.rounds == 4


def lose_a_holder(members):
    members["n000"].pieces |= members["n001"].pieces
    members["n001"].pieces = {}


def make_a_piece_again(members):
    members["n001"].status = SimpleNamespace(since=7.0, state="ready")


def make_a_spare_copy(members):
    members["n002"].pieces |= members["n001"].pieces


@pytest.mark.parametrize(("event", "kept"), [(lose_a_holder, 0), (make_a_piece_again, 0), (make_a_spare_copy, 9)])
def test_chunks_are_kept_only_while_the_very_same_pieces_make_them(event, kept):
    members, reduction = cluster(3)
    first = reduction.plan(list(members.values()), 0, changed=True)
    reduction.collected(first.first_round, 9, 1)
    reduction.collection_broke(first.part.id, 1)
    event(members)
    second = reduction.plan(list(members.values()), 2, changed=True)
    assert second.part.skip == kept
    assert (second.first_round == first.first_round) == bool(kept)
