"""Which merges are left undone until the caller has both operands.

A merge that only gathers saves no bytes, and would copy them all. Its operands are *joined* instead: they stay where
they are, under one name. Whoever needs the value applies `op` in the tree's order, so this choice changes no answer.
"""

from treefold._engine.core.form import Form, Joinable
from treefold._engine.core.tree import Span, children

HEAD_BYTES = 64
"""A joined value is a head and its two operands. Each is padded to a multiple of this."""
LEAST_BYTES = 128 << 10
"""Smaller values are quick to merge, and take less room as one."""
MOST_WASTE = 1 / 32
SAMPLE_LEAVES = 32
WHY_JOINED = "op gathers the partial results, so each goes straight to the caller"


def padded(nbytes: int) -> int:
    return nbytes + -nbytes % HEAD_BYTES


def join_siblings(left: Form, right: Form) -> Form | None:
    """The joined value's form, or None if these are better merged."""
    return _if_lean(_join(left, right)) if max(left.nbytes, right.nbytes) >= LEAST_BYTES else None


def join_pieces(pieces: dict[Span, Form], goal: Span, *, however_small: bool = False) -> Form | None:
    """Likewise for pieces that tile a goal."""

    def form_of(span: Span) -> Form | None:
        return pieces[span] if span in pieces else _join(*map(form_of, children(span)))

    root = _if_lean(form_of(goal)) if len(pieces) > 1 else None
    return root if root and (however_small or root.nbytes >= LEAST_BYTES) else None


def priority(leaf: tuple[int, int]) -> float:
    """A sample holds the leaves with the highest. So a leaf's chance follows its size, and two samples agree on it."""
    key, nbytes = leaf
    return nbytes * 2**32 / (key + 1)


def _if_lean(form: Form | None) -> Form | None:
    return form if form and form.joinable and form.joinable.waste <= MOST_WASTE * form.nbytes else None


def _join(left: Form | None, right: Form | None) -> Form | None:
    if not (left and right and left.joinable and right.joinable):
        return None
    first, second = dict(left.joinable.sample), dict(right.joinable.sample)
    sizes = {key: max(first.get(key, 0), second.get(key, 0)) for key in first | second}
    sample = sorted(sizes.items(), key=priority, reverse=True)[:SAMPLE_LEAVES]
    # In a full sample, a small leaf stands for those that were left out.
    least = int(priority(sample[-1])) if len(sample) == SAMPLE_LEAVES else 0
    shared = sum(max(nbytes, least) for key, nbytes in sample if key in first and key in second)
    joinable = Joinable(left.joinable.waste + right.joinable.waste + shared, tuple(sample))
    return Form(HEAD_BYTES + padded(left.nbytes) + padded(right.nbytes), why_whole=WHY_JOINED, joinable=joinable)
