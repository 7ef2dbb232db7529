"""What a worker may ask its driver about the items, or tell of them."""

import contextlib
import threading
import time
from collections.abc import Iterator
from typing import Any

from treefold._engine.core.tree import Span
from treefold._errors import JobTimeout
from treefold._ops.bad_items import BadItems
from treefold._ops.fold import Folder
from treefold._ops.thread_pools import in_one_thread
from treefold._python.contexts import around_users_code
from treefold._python.notes import briefly
from treefold._shipping.call.findings import SharedContainers
from treefold._shipping.call.inputs import PackedInputs
from treefold._shipping.call.tidying import tidying_up
from treefold._shipping.pack.exceptions import call_here
from treefold._shipping.pack.variables import leaves
from treefold._system.waiting import renew_after_fork
from treefold._values.compare import digest
from treefold._values.float_state import default_float_state
from treefold._values.ownership import Ownership

_LOOK_S = 0.1


class ItemAnswers:
    turn = threading.RLock()

    def __init__(self, inputs: PackedInputs, lock: threading.RLock) -> None:
        """`lock` guards the shipment."""
        self._inputs, self._lock = inputs, lock
        self._shared: SharedContainers | None = None
        self.expected: dict[int, tuple[str, str]] = {}
        """For `verify=`: the digest and the look of the values that the caller has mapped, by index."""

    def map_here(self, initial: Any, deadline: float | None) -> None:
        """The items that `verify=` asks for."""
        inputs = self._inputs
        bad_items = BadItems(inputs.on_error) if inputs.on_error is not None else None
        writes = inputs.scratch or not inputs.manifest.check_fn
        with _taking_turns(deadline) if writes else contextlib.nullcontext(), tidying_up(inputs):
            for index in inputs.manifest.verified:
                _check_the_time(deadline)
                self._map(index, Folder(inputs.fn, inputs.op, initial, bad_items=bad_items))

    def _map(self, index: int, folder: Folder) -> None:
        def expect(value: Any) -> None:
            """It sees the value as a worker does, before shared parts are copied."""
            self.expected[index] = digest(value), briefly(value)

        items = [Ownership().copy(self._inputs.items[index])]
        with default_float_state():
            in_one_thread(lambda: call_here(folder.fold, items, index, {index: expect}))

    def judge_changes(self, span: Span, places: set[int]) -> None:
        """Raises if other items share the containers that `fn` has changed in these."""
        inputs = self._inputs
        if not isinstance(inputs.items, list | tuple):
            return
        with self._lock:
            if not self._shared:
                reach = inputs.shipment.reach
                variables = [("fn", inputs.fn), ("op", inputs.op), *reach.variables()]
                captured = [leaf for name, value in variables for _, leaf in leaves(name, value, ())]
                with_fn = {*map(id, reach.originals.values()), *map(id, inputs.common)}
                self._shared = SharedContainers(inputs.items, with_fn, captured, inputs.scratch)
        self._shared.refuse_changes(span, places)


def _check_the_time(deadline: float | None) -> None:
    if deadline is not None and time.monotonic() > deadline:
        raise JobTimeout("the job timed out before it began, while the caller mapped items for verify=")


@around_users_code
def _taking_turns(deadline: float | None) -> Iterator[None]:
    """Two threads' calls may list the same scratch space."""
    while not ItemAnswers.turn.acquire(timeout=_LOOK_S):
        _check_the_time(deadline)
    try:
        yield
    finally:
        ItemAnswers.turn.release()


renew_after_fork(ItemAnswers, "turn")
