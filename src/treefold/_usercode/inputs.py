"""A job's large inputs in one worker, and the watch on writes to them."""

import gc
import resource
import time
import types
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._errors import ImpureFunction
from treefold._usercode.arrays import Block
from treefold._usercode.leftovers import clear_finished_frames, cut_captures
from treefold._usercode.mapping import Extent, Mapping
from treefold._usercode.pickling import DataPickler, dump
from treefold._usercode.purity import Repeater, Roots, fingerprint
from treefold._usercode.variables import variables

HUGE_BYTES = 128 << 20
_SHARE_OF_TIME = 0.02
_SCRATCH_SHARE = 0.9
_GARBAGE_BYTE = 0x41

_still_in_use: list[Mapping] = []


class Inputs:
    """Looking for written pages takes 3 to 15 ms a GB, too long to do after every span if the inputs are huge.

    So huge inputs start out as read-only arrays, which only native code can write to. They are looked at whenever the
    size of the worker's private memory has changed, and now and then besides.
    """

    def __init__(self, extents: list[list[Extent]]) -> None:
        self._mappings = [Mapping(each) for each in extents]
        self._watched = list(self._mappings)
        self.functions: weakref.WeakSet[types.FunctionType] = weakref.WeakSet()
        """Those that came with the job by value, and so may capture inputs."""
        self._faults = -1
        self._next_look = 0.0
        self._private_pages = -1
        self._are_huge = self.read_only = sum(mapping.nbytes for mapping in self._mappings) > HUGE_BYTES

    def view(self, number: int) -> memoryview:
        view = self._mappings[number - 1].view()
        return view.toreadonly() if self.read_only else view

    def make_writable(self) -> None:
        self.read_only = False
        self._next_look = 0.0

    def as_bytes(self, memory: memoryview) -> bytes:
        mapping = self._at(Block.of(memory).address)
        return mapping.as_bytes() if mapping else bytes(memory)

    def check(self, roots: Roots, value: Any = None, repeater: Repeater | None = None) -> None:
        """Raise if an input was written to, unless it is scratch space whose content makes no difference."""
        began = time.monotonic()
        if not self._watched or not self._may_be_written(began):
            return
        shares = [(mapping, mapping.written_share()) for mapping in self._watched]
        self._next_look = began + (time.monotonic() - began) / _SHARE_OF_TIME
        for mapping, share in shares:
            if share and not (share >= _SCRATCH_SHARE and repeater and _is_scratch(mapping, value, repeater(False))):
                raise ImpureFunction(
                    f"fn or op wrote to {self._name(mapping, roots)} ({mapping.nbytes:,} bytes), an input that a "
                    "node's workers share, so the answer would depend on the schedule. Work on a copy of it."
                )
        self._watched = [mapping for mapping, share in shares if not share]
        self._faults, self._private_pages = _page_faults(), _private_pages()

    def release(self) -> bool:
        """Whether all of them could be unmapped. Each step is slower than the last, and is seldom needed."""
        self._watched = []
        for step in (lambda: None, gc.collect, self._cut_leftovers):
            step()
            self._mappings = [mapping for mapping in self._mappings if not mapping.release()]
            if not self._mappings:
                return True
        _still_in_use.extend(self._mappings)
        return False

    def _cut_leftovers(self) -> None:
        clear_finished_frames()
        gc.collect()
        cut_captures(list(self.functions), lambda value: bool(self._used_by(value)))
        gc.collect()

    def _may_be_written(self, now: float) -> bool:
        # The first write to a page is always a page fault, and makes a private copy of the page.
        if self._faults == _page_faults():
            return False
        if not self._are_huge or now >= self._next_look:
            return True
        return self._private_pages != _private_pages()

    def _used_by(self, value: Any) -> list[Mapping]:
        try:
            blocks = dump(DataPickler, lambda pickler: pickler.dump(value)).blocks
        except Exception:
            return []
        return [mapping for block in blocks if (mapping := self._at(block.address))]

    def _at(self, address: int) -> Mapping | None:
        return next((each for each in self._mappings if 0 <= address - each.address < each.nbytes), None)

    def _name(self, mapping: Mapping, roots: Roots) -> str:
        names = (f"`{name}`" for name, value in variables(roots()) if mapping in self._used_by(value))
        return next(names, "an array that several items hold")


def _is_scratch(mapping: Mapping, value: Any, compute: Callable[[], Any]) -> bool:
    expected = fingerprint(value, True)
    np.frombuffer(mapping.view(), np.uint8).fill(_GARBAGE_BYTE)
    try:
        return fingerprint(compute(), True) == expected
    except Exception:
        return False
    finally:
        mapping.undo_writes()


def _private_pages() -> int:
    with open("/proc/self/statm", "rb", buffering=0) as statm:
        _, resident, shared, *_ = statm.read(256).split()
    return int(resident) - int(shared)


def _page_faults() -> int:
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return usage.ru_minflt + usage.ru_majflt
