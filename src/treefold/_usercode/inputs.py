"""A job's large inputs in one worker, and the watch on writes to them."""

import gc
import resource
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._errors import ImpureFunction
from treefold._usercode.arrays import address_of
from treefold._usercode.mapping import Extent, Mapping
from treefold._usercode.pickling import DataPickler, dump
from treefold._usercode.purity import Repeater, Roots, fingerprint
from treefold._usercode.variables import variables

_SCRATCH_SHARE = 0.9
_GARBAGE_BYTE = 0x41

_still_in_use: list[Mapping] = []


class Inputs:
    def __init__(self, extents: list[list[Extent]]) -> None:
        self._mappings = [Mapping(each) for each in extents]
        self._watched = list(self._mappings)
        self._faults = -1

    def view(self, number: int) -> memoryview:
        return self._mappings[number - 1].view()

    def as_bytes(self, memory: memoryview) -> bytes:
        mapping = self._holding(memory)
        return mapping.as_bytes() if mapping else bytes(memory)

    def check(self, roots: Roots, value: Any = None, repeater: Repeater | None = None) -> None:
        """Raise if an input was written to, unless it is scratch space, whose content makes no difference to `value`."""
        # The first write to a page is always a page fault.
        if not self._watched or self._faults == _page_faults():
            return
        shares = [(mapping, mapping.written_share()) for mapping in self._watched]
        for mapping, share in shares:
            if share and not (share >= _SCRATCH_SHARE and repeater and _is_scratch(mapping, value, repeater())):
                for each in self._watched:
                    each.undo_writes()
                raise ImpureFunction(
                    f"fn or op wrote to {self._name(mapping, roots)} ({mapping.nbytes:,} bytes), an input that a node's "
                    "workers share, so the answer would depend on the schedule. Work on a copy of it."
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


def _page_faults() -> int:
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return usage.ru_minflt + usage.ru_majflt
