"""Turns the root's bytes into the call's result, and a worker's exception into the caller's."""

import contextlib
import warnings
from collections.abc import Callable, Iterator
from math import inf
from typing import Any, NoReturn

from treefold._engine.core.tree import Span
from treefold._errors import JobError, WorkerCrashed
from treefold._ops import joins
from treefold._ops.bad_items import warning_for
from treefold._ops.fold import Folder
from treefold._ops.initial import NO_INITIAL
from treefold._ops.trial import WriteGuard
from treefold._python.frames import callers
from treefold._python.notes import add_note, show_item, take_unpickled
from treefold._python.objects import reachable
from treefold._shipping.call.copies import InputCopies
from treefold._shipping.call.findings import holds_a_generator
from treefold._shipping.call.globals_at_submit import GlobalsAtSubmit
from treefold._shipping.call.inputs import PackedInputs
from treefold._shipping.call.last_step import LastStep
from treefold._shipping.call.rerun import offer_rerun
from treefold._shipping.pack.exceptions import call_here, rebuild
from treefold._shipping.pack.packet import copy_memory
from treefold._shipping.pack.snapshot import freeze
from treefold._shipping.pack.variables import leaves
from treefold._values.arrays import copying_arrays
from treefold._values.ownership import Ownership

Op = Callable[[Any, Any], Any]


class Delivery:
    def __init__(self, inputs: PackedInputs, initial: Any, write_guard: WriteGuard) -> None:
        self._inputs, self.initial, self.write_guard = inputs, initial, write_guard
        self.frozen_op: Callable[[], Op] = lambda: inputs.op
        """Gives `op` as it was at the call."""
        self._initials_ownership: Ownership | None = None
        self._at_submit: GlobalsAtSubmit | None = None
        self._warnings: list[str] = []
        self._bad_items: dict[int, str] = {}

    def detach(self, copies: InputCopies, at_submit: GlobalsAtSubmit | None) -> None:
        """Copy what the last step needs. `at_submit` is None if the caller waits for it."""
        self._at_submit = at_submit
        self.frozen_op = freeze(self._inputs.op, copies.keep_array)
        if self.initial is not NO_INITIAL:
            self._initials_ownership = Ownership(self._inputs.op)
            self.initial = self._initials_ownership.copy(self.initial)

    def add_warning(self, text: str) -> None:
        """It is shown when the result is delivered, unless it is empty."""
        self._warnings.append(text)

    def bad_items(self) -> dict[int, str]:
        """The errors of the items whose values `on_error` gave, by index."""
        return dict(sorted(self._bad_items.copy().items()))

    def note_bad_items(self, span: Span, errors: dict[int, str]) -> None:
        """Those in the value of `span` that counts. It may replace an earlier one."""
        for item in [item for item in self._bad_items.copy() if span[0] <= item < span[1]]:
            del self._bad_items[item]
        self._bad_items.update(errors)

    def reraise(self, data: bytes, node: str) -> NoReturn:
        error = rebuild(data, node, self._inputs.originals())
        if kind := take_unpickled(error):
            with contextlib.suppress(Exception):  # Nothing may hide the error itself.
                add_note(error, f"It came from unpickling the {kind} in `{self._holder_of(kind)}`.")
        raise self._with_an_offer(error)

    def _holder_of(self, kind: str) -> str:
        variables = [*self._inputs.shipment.reach.variables(), ("fn", self._inputs.fn), ("op", self._inputs.op)]
        parts = (leaf for name, value in variables for leaf in leaves(name, value, ()))
        return next(
            name for name, value in (*parts, *variables) if kind in (type(it).__qualname__ for it in reachable(value))
        )

    def fail(self, error: JobError) -> NoReturn:
        if isinstance(error, WorkerCrashed) and error.item_index is not None:
            show_item(error, self._inputs.items[error.item_index])
        raise self._with_an_offer(error)

    def _with_an_offer(self, error: Exception) -> Exception:
        inputs, index = self._inputs, vars(error).get("item_index")
        if index is not None and inputs.can_map_here:
            with contextlib.suppress(Exception):  # Nothing may hide the item's own error.
                offer_rerun(error, inputs.fn, inputs.setup, inputs.items[index], is_submitted=bool(self._at_submit))
        return error

    def load(self, root: memoryview, span: Span, op: Op, copied_below_bytes: float = inf) -> Any:
        """A large value keeps using the memory of `root` if that is writable, since a copy might not fit beside it."""
        with copying_arrays(len(root), copied_below_bytes):
            stored, inputs = copy_memory(root) if root.readonly else root, self._inputs
            return joins.load([stored], span, inputs.originals(), op, check_op=inputs.manifest.check_op)

    def finish(self, load: Callable[[Op], Any], bad_items: dict[int, str], *, keeps_windows: bool = False) -> Any:
        """`load` takes `op`, and gives the root's value."""
        self.add_warning(warning_for(bad_items))
        self._show_warnings()
        folder, initial = Folder(self._inputs.fn, self.frozen_op(), guard=self.write_guard), self.initial
        if self._initials_ownership:
            folder.ownership = self._initials_ownership
        else:
            initial = folder.ownership.copy(initial)
        return self.as_at_the_call(
            lambda: folder.finish(initial, load(folder.op), keeps_windows=keeps_windows),
            applies_op=initial is not NO_INITIAL,
        )

    def as_at_the_call(self, step: Callable[[], Any], *, applies_op: bool) -> Any:
        """For the user's code that runs in the caller once the job has begun."""
        if not self._at_submit:
            return call_here(step)
        last_step = LastStep(self._at_submit, self._inputs.manifest.settings, applies_op=applies_op)
        return last_step.run(lambda: call_here(step))

    def _show_warnings(self) -> None:
        for text in filter(None, dict.fromkeys(self._warnings)):
            warn(text)
        inputs = self._inputs
        packaging = [inputs.source, inputs.items] if isinstance(inputs.source, Iterator) else []
        may_draw = inputs.manifest.check_fn and not isinstance(inputs.items, range)  # Persisted ones refuse it.
        if may_draw and holds_a_generator(inputs.pages.originals, packaging, inputs.scratch):
            warn(
                "fn changed only copies of the random generators in the items, so yours will repeat their draws. "
                "Spawn new ones for each call, or list them in scratch=."
            )


def warn(text: str) -> None:
    """From the line that called treefold."""
    are_ours = [module.startswith("treefold.") for module, _ in callers()]
    warnings.warn(text, stacklevel=2 + [*are_ours[:-1], False].index(False))
