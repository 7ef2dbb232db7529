"""The caller's entries in `copyreg`, which a worker has while it runs the job that brought them."""

import copyreg
from typing import Any, ClassVar

from treefold._system.lifetimes import Lifetime, State


class Reducers(State):
    lifetime = Lifetime.LOAD
    _in_force: ClassVar["Reducers | None"] = None

    def __init__(self) -> None:
        self._entries: dict[type, Any] = {}
        self._replaced: dict[type, Any] = {}

    def add(self, kind: type, reduce: Any) -> None:
        self.leave()
        self._entries[kind] = reduce
        self.enter()

    def enter(self) -> None:
        if Reducers._in_force is not self:
            if Reducers._in_force:
                Reducers._in_force.leave()
            table = copyreg.dispatch_table
            Reducers._in_force, self._replaced = self, {kind: table[kind] for kind in self._entries if kind in table}
            table.update(self._entries)

    def leave(self) -> None:
        if Reducers._in_force is self:
            for kind in self._entries:
                copyreg.dispatch_table.pop(kind, None)
            copyreg.dispatch_table.update(self._replaced)
            Reducers._in_force, self._replaced = None, {}
