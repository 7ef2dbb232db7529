"""The partials of a job inside a node, and the tasks that could make more."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Literal

from blake3 import blake3
from msgspec.structs import replace

from treefold._engine.core.form import KEEPS_OTHER_NANS, Form, making_of
from treefold._engine.core.node.commands import ValueId
from treefold._engine.core.ranges import intersect, union
from treefold._engine.core.stand_ins import in_a_row
from treefold._engine.core.tree import Span, children, cover, length, tile


@dataclass(frozen=True)
class Partial:
    span: Span
    value: ValueId
    form: Form
    made_at: float = 0.0
    sample: frozenset[int] = frozenset()
    """See `Form.sample`."""


@dataclass(frozen=True)
class Step:
    """A task that could start."""

    kind: Literal["map", "merge", "add"]
    span: Span
    operands: tuple[Partial, ...] = ()
    for_round: bool = False
    """Its result is a piece, and so are its operands or they have been fetched."""
    is_probe: bool = False
    """Its value is dropped."""
    again: int = 0
    """The serial of the `Again` that it is for. Any other probe changes no file."""
    opinion: int = 0
    """The number of the one that it is to give. Like a probe, it then has no value to keep."""
    is_remainder: bool = False
    """A map that was stopped has a value for each span of its items. It gives the first, and then this remainder."""
    began_at: float = 0.0
    first_task: int = 0
    """The number of its task, or of the one whose remainder it is."""

    @property
    def targets(self) -> list[ValueId]:
        """The operands that an add could overwrite with its sum."""
        dense = (operand.value for operand in self.operands if not (operand.form.sparse or operand.form.side_bytes))
        return list(dense) if self.kind == "add" and not self.for_round else []


@dataclass
class WorkInProgress:
    """A job's work between its items and its pieces."""

    running: dict[ValueId, Step] = field(default_factory=dict)
    merges: list[Step] = field(default_factory=list)
    """Those that have their operands, and have yet to start."""
    unpaired: dict[Span, tuple[Partial, ...]] = field(default_factory=dict)
    """Spans that wait for their siblings. One of several partials also waits to be added up."""

    def steps(self) -> tuple[Step, ...]:
        return *self.running.values(), *self.merges

    def is_merging(self) -> bool:
        return any(step.kind != "map" for step in self.running.values())

    def waiting_operands(self) -> list[Partial]:
        return [operand for step in self.merges if step.kind == "merge" for operand in step.operands]

    def take_waiting(self) -> list[Partial]:
        """All the partials that no task is using."""
        groups = (*(step.operands for step in self.merges), *self.unpaired.values())
        self.merges.clear()
        self.unpaired.clear()
        return [partial for group in groups for partial in group]


def side_bytes(partials: tuple[Partial, ...]) -> int:
    return sum(partial.form.side_bytes for partial in partials)


def for_an_imitator(form: Form, python: str) -> Form:
    """Only its workers compute as the job's kind does. With no signature, the node leaves the partial to them."""
    if not (form.depends_on_kind or (form.chooses_nans and python.endswith(KEEPS_OTHER_NANS))):
        return form
    why = "op's bits depend on the processor, and a node only imitates the job's"
    return replace(form, signature=b"", dense_bytes=0, sparse=False, blank=(), making=0, why_whole=why)


def with_makers_of(operands: tuple[Partial, ...], form: Form) -> Form:
    return replace(form, makers=in_a_row(each.form.makers for each in operands)) if operands[0].form.makers else form


def with_making(step: Step, form: Form, task: str) -> Form:
    """No other task of the job has the name `task`. A node's own adds give the same bits wherever they run."""
    if not form.signature:
        return form
    if step.kind == "add":
        return replace(form, making=making_of(each.form for each in step.operands))
    return replace(form, making=int.from_bytes(blake3(task.encode()).digest(8)))


def are_numbers(*partials: Partial) -> bool:
    return all(partial.form.is_a_number and not partial.form.signature for partial in partials)


def merges_of_pieces(pieces: dict[Span, Partial], goals: list[Span], count: int) -> Iterator[Step]:
    """Those that would leave fewer pieces to hand over, the longest first. Joins would save no bytes."""
    held = union(pieces)
    runs = (items for goal in goals for items in intersect([goal], held))
    wholes = (span for items in runs for span in cover(*items, count) if span not in pieces)
    stack = sorted(wholes, key=length)
    while stack:
        span = stack.pop()
        tiling = tile((each for each in pieces if each[1] <= span[1]), span[1], span[0]) or []
        if not (operands := tuple(pieces[each] for each in tiling)):  # a piece reaches across a goal's new edge
            continue
        if all(each.form.signature and each.form.signature == operands[0].form.signature for each in operands):
            yield Step("add", span, operands, for_round=True)
        elif len(operands) > 2:
            stack += (child for child in children(span) if child not in pieces)
        elif not all(each.form.joinable for each in operands):
            yield Step("merge", span, operands, for_round=True)


def combining(span: Span, partials: tuple[Partial, ...]) -> Step:
    """The one step for partials that have waited together."""
    return Step("merge" if are_numbers(partials[0]) else "add", span, partials)
