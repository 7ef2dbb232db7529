"""What a worker may ask its driver about the items, or tell of them."""

import contextlib
import random
import reprlib
import threading
import time
from typing import Any

from treefold._call.findings import SharedContainers
from treefold._call.inputs import PackedInputs
from treefold._core.job.goals import Verdict
from treefold._core.tree import Span
from treefold._errors import JobTimeout
from treefold._ops.bad_items import BadItems
from treefold._ops.fold import Folder
from treefold._ops.thread_pools import in_one_thread
from treefold._pack.exceptions import call_here
from treefold._pack.variables import leaves
from treefold._python.in_a_fork import in_a_fork
from treefold._values.compare import digest
from treefold._values.float_state import default_float_state
from treefold._values.ownership import Ownership


class ItemAnswers:
    def __init__(self, inputs: PackedInputs, lock: threading.RLock) -> None:
        """`lock` guards the shipment."""
        self._inputs, self._lock = inputs, lock
        self._shared: SharedContainers | None = None
        self.verdicts = dict[int, Verdict]()
        """The job's own table, once it runs."""
        self.expected: dict[int, tuple[str, str]] = {}
        """For `verify=`: the digest and the look of the values that the caller has mapped, by index."""

    def map_here(self, initial: Any, deadline: float | None) -> None:
        """The items that `verify=` asks for, in a fork. What that cannot do, as on a GPU, is done as by a loop."""
        inputs, verified = self._inputs, self._inputs.manifest.verified

        def check_the_time() -> None:
            if deadline is not None and time.monotonic() > deadline:
                raise JobTimeout("the job timed out before it began, while the caller mapped items for verify=")

        def map_the_sound_ones() -> dict[int, tuple[str, str]]:
            random.setstate(draws)  # A fork seeds it anew.
            for index in verified:
                with contextlib.suppress(Exception):
                    self._map(index, Folder(inputs.fn, inputs.op, initial))
            return self.expected

        draws = random.getstate()
        self.expected = in_a_fork(map_the_sound_ones, check_the_time) or {}
        bad_items = BadItems(inputs.on_error) if inputs.on_error is not None else None
        for index in sorted({*verified} - self.expected.keys()):
            check_the_time()
            self._map(index, Folder(inputs.fn, inputs.op, initial, bad_items=bad_items))

    def _map(self, index: int, folder: Folder) -> None:
        def expect(value: Any) -> None:
            """It sees the value as a worker does, before shared parts are copied."""
            self.expected[index] = digest(value), reprlib.repr(value)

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
