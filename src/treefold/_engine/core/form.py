"""What the decisions know of a partial result."""

from collections.abc import Iterable
from enum import IntFlag
from functools import reduce
from operator import xor

from msgspec import Struct

from treefold._engine.core import ranges
from treefold._engine.core.stand_ins import Makers
from treefold._engine.core.tree import Span, tile

SAMPLE_BYTES = 1 << 20
KEEPS_OTHER_NANS = "-nans"
"""It ends the key of an imitating Python whose sums do not keep the NaN that its node's own do."""


class Joinable(Struct, frozen=True, array_like=True):
    """What tells whether merging two partials would save bytes."""

    waste: int = 0
    """About how many of its bytes the merges that are undone, or the next one, would save."""
    sample: tuple[tuple[int, int], ...] = ()
    """Some of the leaves that `op` would combine with another partial's: a hash of each one's keys, and its size."""


class Form(Struct, frozen=True, array_like=True):
    nbytes: int
    """Its size as it is stored."""
    signature: bytes = b""
    """Partials with the same non-empty signature can be combined stripe by stripe, without user code."""
    dense_bytes: int = 0
    """The size of such a combination. Where zeros are left out, it is not `nbytes`."""
    sparse: bool = False
    why_whole: str = ""
    """Why there is no signature, in the user's terms."""
    leaf_bytes: int = 0
    """What one of its leaves took in the worker, if they were kept apart and folded in one pass."""
    made_in_place: bool = False
    """Whether `fn` made its largest array where it is stored."""
    joinable: Joinable | None = None
    """None if its merge cannot be left to the caller."""
    is_absent: bool = False
    """It is None under `treefold.add`, so a merge with it is the other operand, unchanged."""
    side_bytes: int = 0
    """What rides behind its arrays, for a worker or the caller to combine. It is part of `nbytes`."""
    blank: tuple[tuple[int, int], ...] = ()
    """Ranges of the bytes of its dense form that are known to be zero, in order."""
    is_a_number: bool = False
    """A small one, under an op that runs no user code. One task merges many of those."""
    makers: Makers = ()
    making: int = 0
    """The XOR of a random number for each worker's task that it is the sum of. Two attempts at an item differ in it."""
    sample: frozenset[int] = frozenset()
    """Each `SAMPLE_BYTES` of the dense form have one fixed place. These are those that it covers. See `node/apart`."""
    depends_on_kind: bool = False
    """Whether another kind of processor would combine it to other numbers."""
    chooses_nans: bool = False
    """Whether it has arrays of floats to add or multiply, where another kind may keep the other of two NaNs."""


def making_of(forms: Iterable[Form]) -> int:
    return reduce(xor, (form.making for form in forms), 0)


def remade(old: dict[Span, Form], new: dict[Span, Form]) -> tuple[list[Span], list[Span]]:
    """Of two sets of pieces that tile one span, those where items have been mapped again. A copy is not among them."""
    tilings, found = [(sorted(forms), forms) for forms in (old, new)], (list[Span](), list[Span]())
    for span in tile([*old, *new], max(new)[1], min(new)[0]) or ():
        before, after = ({each: forms[each] for each in ranges.touching(spans, span)} for spans, forms in tilings)
        if making_of(before.values()) != making_of(after.values()):
            found[0].extend(before)
            found[1].extend(after)
    return found


class Effects(IntFlag):
    """What a map is seen to have done. A repeat that lacks any of a job's usual ones has skipped its work."""

    EMPTIED_A_FILE = 1
    RAN_A_PROGRAM = 2
    WROTE = 4


class Checking(Struct, frozen=True, array_like=True):
    """What the check of `fn` took of a task's time. That says nothing of what its items cost."""

    seconds: float = 0.0
    look_s: float = 0.0
    """The part that every further task will take too."""
    effects: int = 0
    """What it found, as `Effects`."""
    may_have_written: bool = True
    """False if the kernel shows that it has written no file and started no program."""
    building_s: float = 0.0
    """What the task has spent on state that stays in its worker."""
    items_s: float = 0.0
    """What a map has spent in `fn` and `op`, or 0 if that is not known."""


NOT_CHECKED = Checking()
