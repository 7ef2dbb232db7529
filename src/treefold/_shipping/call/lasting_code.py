"""Code whose effects outlast a job in a worker: `setup`, and what a compiler knows by an object that no job loads anew.

Nothing undoes those effects. So a change to such code, or to a value that it reaches, counts as an edit to a module
does, and the call gets new workers. So does any doubt of what it will find there.
"""

import secrets
import sys
import threading
import types
import weakref
from typing import Any

from blake3 import blake3

from treefold._libraries.numba import is_a_jitclass, is_copied_in, overloaded_by
from treefold._shipping.pack.buffers import memory_of
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.packages import is_library_module

_COMPILE_ANY_CLASS = frozenset({"jax", "torch"})


class Stamp:
    """Of some code, with all that it reaches."""

    def __init__(self, code: Any) -> None:
        self.text, self.arrays, self.data = "", list[Any](), set[str]()
        """The last has the names of the variables that hold no code."""
        if code is not None:
            frames, layout = (inner := Shipment(is_stamp=True)).add({"fn": code}, lenient=True)
            hasher = blake3(repr(layout.places).encode())
            for each in (*frames, *map(memory_of, layout.read())):
                hasher.update(bytes(each))
            self.text, self.arrays = hasher.hexdigest(16), layout.arrays
            held = inner.reach.variables()
            self.data = {name for name, it in held if not (callable(it) or isinstance(it, types.ModuleType))}


def _lasting_code_in(shipment: Shipment) -> list[Any]:
    reach = shipment.reach
    takes_any = _COMPILE_ANY_CLASS & reach.modules or _COMPILE_ANY_CLASS & sys.modules.keys()
    functions = overloaded_by(lambda module: module in reach.modules and not is_library_module(module))
    return [*(kind for kind in reach.classes if takes_any or is_a_jitclass(kind)), *functions]


def _stamp_of(code: Any, shipment: Shipment, setup: Stamp) -> str:
    """numba keeps only the address of a large array, and each job has another."""
    stamp, is_numbas = Stamp(code), not isinstance(code, type) or is_a_jitclass(code)
    may_be_set = stamp.data & setup.data or shipment.may_be_written(stamp.arrays)
    has_an_address = is_numbas and not all(map(is_copied_in, stamp.arrays))
    return secrets.token_hex(16) if may_be_set or has_an_address else stamp.text


class LastingCode:
    def __init__(self) -> None:
        self._stamps: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()
        self._counts: weakref.WeakKeyDictionary[Shipment, int] = weakref.WeakKeyDictionary()
        self._edits, self._lock = 0, threading.Lock()

    def edits(self, shipment: Shipment, setup: Stamp) -> int:
        """How often any has changed after it was sent. Calls that only use different code share their workers."""
        now = {code: _stamp_of(code, shipment, setup) for code in _lasting_code_in(shipment)}
        with self._lock:
            self._edits += any(self._stamps.get(code, stamp) != stamp for code, stamp in now.items())
            self._stamps.update(now)
            self._counts[shipment] = len(now)
            return self._edits

    def after_a_later_part(self, shipment: Shipment) -> None:
        """What comes only now has no stamp."""
        with self._lock:
            self._edits += len({*_lasting_code_in(shipment)}) > self._counts.get(shipment, sys.maxsize)


lasting_code = LastingCode()
