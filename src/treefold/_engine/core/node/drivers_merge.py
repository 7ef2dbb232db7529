"""A merge of sections that the driver holds. Its operands and its value are no pieces of this node's."""

from collections.abc import Callable

from treefold._engine.core.form import Form
from treefold._engine.core.messages import DRIVER, JobId, MergeOrder, Peer
from treefold._engine.core.node.commands import Command, FetchPiece, Publish, ValueId, Withdraw
from treefold._engine.core.node.ledger import Ledger
from treefold._engine.core.node.steps import Partial, Step
from treefold._engine.core.timings import DRIVER_PATIENCE_S


class DriversMerge:
    def __init__(self, job: JobId, ledger: Ledger, commands: list[Command], release: Callable[[ValueId], None]) -> None:
        """`release` discards a value once no task reads it."""
        self._job, self._ledger, self._commands, self._release = job, ledger, commands, release
        self.order: MergeOrder | None = None
        self.fetching: ValueId | None = None
        self.operands: tuple[Partial, ...] = ()
        self._value: ValueId | None = None

    @property
    def merged(self) -> int:
        """The serial of the order whose value is ready, or 0."""
        return self.order.serial if self.order and self._value is not None else 0

    @property
    def step(self) -> Step | None:
        if self.order and len(self.operands) == len(self.order.operands):
            return Step("merge", self.order.span, self.operands, for_round=True)
        return None

    def owns(self, step: Step) -> bool:
        return bool(self.operands) and step.operands is self.operands

    def obey(self, order: MergeOrder | None) -> None:
        if order == self.order:
            return
        if self.order and self._value is not None:
            self._commands.append(Withdraw(self._job, [self.order.span]))
        self._ledger.discard(*(value for value in (self.fetching, self._value) if value is not None))
        self._drop_operands()
        self.order, self._value = order, None
        self._fetch_next()

    def fetched(self, form: Form) -> None:
        assert self.order and self.fetching is not None
        self.operands += (Partial(self.order.operands[len(self.operands)], self.fetching, form),)
        self._fetch_next()

    def finish(self, partial: Partial) -> None:
        self._drop_operands()
        self._value = partial.value
        self._commands.append(Publish(self._job, partial.span, partial.value, ()))

    def _drop_operands(self) -> None:
        for operand in self.operands:
            self._release(operand.value)
        self.operands = ()

    def _fetch_next(self) -> None:
        """One at a time, since the driver may have to read each from its disk."""
        self.fetching = None
        for span in self.order.operands[len(self.operands) :][:1] if self.order else ():
            self.fetching = self._ledger.reserve(self._job, 0)
            self._commands.append(FetchPiece(self._job, 0, span, Peer(DRIVER), self.fetching, DRIVER_PATIENCE_S))
