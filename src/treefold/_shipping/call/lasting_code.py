"""Code whose effects outlast a job in a worker: `setup`, and what a compiler knows by an object that no job loads anew.

Nothing undoes those effects. So a change to such code, or to a value that it reaches, counts as an edit to a module
does, and the call gets new workers. So does any doubt of what it will find there.
"""

import secrets
import sys
import threading
import weakref
from collections.abc import Iterable
from typing import Any

from treefold._errors import InputChanged
from treefold._libraries.numba import is_a_jitclass, is_copied_in, overloaded_by
from treefold._libraries.table import COMPILE_ANY_CLASS
from treefold._shipping.call.stamps import HashedArrays, Stamp, State, changes
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.settings import current_folder


def _is_numbas(code: Any) -> bool:
    return not isinstance(code, type) or is_a_jitclass(code)


def _state_of(code: Any, shipment: Shipment, setup: Stamp, hashed: HashedArrays) -> State:
    """numba keeps only the address of a large array, and each job has another."""
    stamp = Stamp(code, hashed=hashed, read=shipment.reach.read)
    doubts = [f"`{name}`, which `setup` may assign" for name in stamp.data.keys() & setup.data.keys()]
    doubts += ["what `setup` or `scratch=` may write"] * shipment.may_be_written(stamp.arrays, [*stamp.data.values()])
    doubts += ["a large array's address"] * (_is_numbas(code) and not all(map(is_copied_in, stamp.arrays)))
    return stamp.state | {"the working folder": current_folder()} | dict.fromkeys(doubts, secrets.token_bytes(16))


class LastingCode:
    """One cluster's."""

    def __init__(self) -> None:
        self._states = weakref.WeakKeyDictionary[Any, State]()
        """Of the code that the present workers may have compiled."""
        self._stamped = weakref.WeakKeyDictionary[Shipment, set[int]]()
        self._came_late = weakref.WeakSet[Any]()
        self._last_setup: State = {}
        self._edits, self._lock = 0, threading.RLock()
        self._may_compile = self._has_unstamped = False
        """Whether a worker may have a library that compiles any class, and whether one has gone with no stamp."""

    def _in(self, shipment: Shipment) -> set[Any]:
        reach = shipment.reach
        takes_any = self._may_compile or any(each in sys.modules for each in COMPILE_ANY_CLASS)
        self._has_unstamped |= bool(reach.classes) and not takes_any
        functions = overloaded_by(lambda module: module in reach.modules and not is_library_module(module))
        return {*(kind for kind in reach.classes if takes_any or is_a_jitclass(kind)), *functions}

    def _note(self, now: dict[Any, State]) -> dict[str, str]:
        compiled = (code for code in now if code in self._states and (self._may_compile or _is_numbas(code)))
        if changed := {code.__qualname__: it for code in compiled if (it := changes(self._states[code], now[code]))}:
            self._edits += 1
            self._states.clear()
        self._states.update(now)
        return changed

    def look(self, shipment: Shipment, setup: Stamp, packages: Iterable[str]) -> tuple[str, dict[str, str]]:
        """What workers must have in common with this call, and by the names of its code, what has changed for that.

        Calls that only use different code share their workers.
        """
        hashed: HashedArrays = {}
        with self._lock:
            self._may_compile |= not COMPILE_ANY_CLASS.isdisjoint(packages)
            modules = shipment.reach.as_objects
            near = (code for code in [*self._states] if code in self._came_late or code.__module__ in modules)
            found = self._in(shipment).union(near)
            due = [code for code in found if self._may_compile or _is_numbas(code) or code not in self._states]
            self._has_unstamped |= len(due) < len(found)
            now = {code: _state_of(code, shipment, setup, hashed) for code in due}
            changed, self._stamped[shipment] = self._note(now), {*map(id, found)}
            if self._last_setup.keys() == setup.state.keys() and (it := changes(self._last_setup, setup.state)):
                changed["setup"] = it
            self._last_setup = setup.state
            return f"{self._edits}:{setup.text}", changed

    def after_a_later_part(self, shipment: Shipment, setup: Stamp, packages: Iterable[str]) -> None:
        """It is too late for new workers, so a job that has a compiler among its `packages` has to be refused."""
        with self._lock:
            self._may_compile |= (has_a_compiler := not COMPILE_ANY_CLASS.isdisjoint(packages))
            stamped = self._stamped.setdefault(shipment, set())
            now = {code: _state_of(code, shipment, setup, {}) for code in self._in(shipment) if id(code) not in stamped}
            stamped.update(map(id, now))
            self._came_late.update(now)
            changed = self._note(now)
            for name, what in changed.items() if has_a_compiler or any(map(_is_numbas, now)) else ():
                raise InputChanged(
                    f"`{name}` came only in mid-job, and workers may have compiled it in an earlier call. Since then "
                    f"this has changed: {what}. Name it in fn."
                )

    def after_imports(self, packages: Iterable[str]) -> None:
        """In a worker, which may now compile a class whose changes nobody has followed."""
        if not COMPILE_ANY_CLASS.isdisjoint(packages):
            with self._lock:
                self._edits += self._has_unstamped and not self._may_compile
                self._may_compile = True
