"""A job's large inputs in one worker, and the watch on writes to them."""

import gc
import resource
import time
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._errors import ImpureFunction
from treefold._usercode.arrays import address_of
from treefold._usercode.mapping import Extent, Mapping
from treefold._usercode.pickling import DataPickler, dump
from treefold._usercode.purity import Repeater, Roots, fingerprint
from treefold._usercode.variables import variables

HUGE_BYTES = 256 << 20
_SHARE_OF_TIME = 0.02
_SCRATCH_SHARE = 0.9
_GARBAGE_BYTE = 0x41

_still_in_use: list[Mapping] = []


class Inputs:
    """Looking for written pages takes about 3 ms a GB, too long to do after every span if the inputs are huge.

    So huge inputs start out as read-only arrays, which only native code can write to, and are looked at less often.
    """

    def __init__(self, extents: list[list[Extent]]) -> None:
        self._mappings = [Mapping(each) for each in extents]
        self._watched = list(self._mappings)
        self._faults = -1
        self._next_look = 0.0
        self.read_only = sum(mapping.nbytes for mapping in self._mappings) > HUGE_BYTES

    def view(self, number: int) -> memoryview:
        view = self._mappings[number - 1].view()
        return view.toreadonly() if self.read_only else view

    def as_bytes(self, memory: memoryview) -> bytes:
        mapping = self._holding(memory)
        return mapping.as_bytes() if mapping else bytes(memory)

    def check(self, roots: Roots, value: Any = None, repeater: Repeater | None = None) -> None:
        """Raise if an input was written to, unless it is scratch space whose content makes no difference."""
        began = time.monotonic()
        # The first write to a page is always a page fault.
        if not self._watched or self._faults == _page_faults() or (self.read_only and began < self._next_look):
            return
        shares = [(mapping, mapping.written_share()) for mapping in self._watched]
        self._next_look = began + (time.monotonic() - began) / _SHARE_OF_TIME
        for mapping, share in shares:
            if share and not (share >= _SCRATCH_SHARE and repeater and _is_scratch(mapping, value, repeater())):
                raise ImpureFunction(
                    f"fn or op wrote to {self._name(mapping, roots)} ({mapping.nbytes:,} bytes), an input that a "
                    "node's workers share, so the answer would depend on the schedule. Work on a copy of it."
                )
        self._watched = [mapping for mapping, share in shares if not share]
        self._faults = _page_faults()

    def release(self) -> bool:
        """Whether all of them could be unmapped."""
        mappings, self._mappings, self._watched = self._mappings, [], []
        if mappings := [mapping for mapping in mappings if not mapping.release()]:
            gc.collect()  # a function and its globals often form a cycle
            mappings = [mapping for mapping in mappings if not mapping.release()]
        _still_in_use.extend(mappings)
        return not mappings

    def _holding(self, memory: memoryview) -> Mapping | None:
        address = address_of(np.frombuffer(memory, np.uint8))
        return next((each for each in self._mappings if 0 <= address - each.address < each.nbytes), None)

    def _name(self, mapping: Mapping, roots: Roots) -> str:
        for name, value in variables(roots()):
            try:
                blocks = dump(DataPickler, lambda pickler, value=value: pickler.dump(value)).blocks  # type: ignore[misc]
            except Exception:
                continue
            if any(self._holding(block.read()) is mapping for block in blocks):
                return f"`{name}`"
        return "an array that several items hold"


def _is_scratch(mapping: Mapping, value: Any, compute: Callable[[], Any]) -> bool:
    expected = fingerprint(value, True)
    np.frombuffer(mapping.view(), np.uint8).fill(_GARBAGE_BYTE)
    try:
        return fingerprint(compute(), True) == expected
    except Exception:
        return False
    finally:
        mapping.undo_writes()


def _page_faults() -> int:
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return usage.ru_minflt + usage.ru_majflt
