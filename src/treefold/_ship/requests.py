"""What a worker may ask its driver during a job. A node asks each question once, and shares the answer."""

import functools
import pickle
import sys
import threading
from collections.abc import Callable
from typing import Any, NamedTuple

from treefold._fold.objects import is_immutable, is_larger
from treefold._ship.arrays import LARGE_BYTES
from treefold._ship.code import Shipment
from treefold._ship.identity import Space, globals_of
from treefold._ship.modules import catalogue
from treefold._ship.packages import SCRIPT, is_user_module
from treefold._ship.packet import Packet, join
from treefold._ship.pickling import Call, receive
from treefold._ship.reach import Owner, label
from treefold._ship.settings import capture_variables
from treefold._ship.snapshot import freeze

_LARGEST_UNNAMED_BYTES = 4 * LARGE_BYTES
"""A larger global is not copied for `submit`, nor sent for a look at all of a module."""
_LOOKS_UP_NAMES = frozenset({"getattr", "hasattr", "vars", "globals", "eval", "attrgetter", "import_module", "modules"})


class LaterPart(NamedTuple):
    packet: Packet
    files: bytes
    variables: dict[str, str | None]


class Answers:
    """Each public method answers the question of that name. Its arguments are the rest of the question."""

    def __init__(self, shipment: Shipment, parts: int) -> None:
        self._shipment, self._first_later_part = shipment, parts
        self._later_parts: list[list[memoryview]] = []
        self._firsts: dict[object, Any] = {}
        self._frozen: dict[Owner, dict[str, Any]] = {}
        self._lock = threading.RLock()
        self.warnings: dict[str, None] = {}

    def freeze_namespaces(self) -> None:
        """Keep the user's globals as they are now, for a job whose caller goes on."""
        spaces: dict[Space, dict[str, Any]] = {SCRIPT: globals_of(sys.modules[SCRIPT])} | self._shipment.reach.spaces
        spaces |= {
            name: globals_of(sys.modules[name]) for name in _user_modules(len(sys.modules)) if name in sys.modules
        }
        is_deep = not _LOOKS_UP_NAMES.isdisjoint(self._shipment.reach.names)
        owners: dict[Owner, Any] = {
            space: held
            for space, held in spaces.items()
            if isinstance(space, int) or space == SCRIPT or is_user_module(space)
        }
        for space, held in list(owners.items()):
            owners |= {
                each: vars(each) for each in list(held.values()) if isinstance(each, type) and each.__module__ == space
            }
        for owner, held in owners.items():
            self._frozen[owner] = frozen = dict(held)
            for name, value in frozen.items() if is_deep and owner != SCRIPT else ():
                if not (
                    is_immutable(value)
                    or name.startswith("__")
                    or (owner, name) in self._shipment.reach.sent
                    or hasattr(type(value), "__get__")
                ):
                    frozen[name] = _Frozen(_too_large(owner, name, value) or freeze(value))
        self._shipment.reach.read = self._as_at_submit

    def answer(self, question: bytes, note: bytes) -> list[memoryview]:
        method, *arguments = pickle.loads(question)
        with self._lock:
            if method == "part":
                return self._later_parts[arguments[0] - self._first_later_part]
            found = self._firsts.setdefault(question, note) if method == "first" else getattr(self, method)(*arguments)
        return join(lambda _: found)

    def file(self, module: str) -> bytes:
        return catalogue.look_again(module)

    def globals(self, space: Space, name: str | None) -> int:
        """How many parts a worker must have loaded to have that global, if the caller has it. None is for all."""
        reach = self._shipment.reach
        if space in reach.spaces or space in sys.modules:
            reach.add_space(held := reach.spaces.get(space) or globals_of(sys.modules[str(space)]))
            names = [name] if name else list(reach.read(space, held))
            for _, each, value in reach.unsent(space, names):
                stand_in = None if name else _too_large(space, each, value)
                reach.pending.append((space, each, stand_in() if stand_in else value))
        if reach.pending:
            part = self._shipment.add({}, lenient=True)
            reach = self._shipment.reach
            extras = catalogue.bundle(reach.modules), capture_variables(reach.strings)
            self._later_parts.append(
                [memoryview(b"".join(join(lambda beside: LaterPart(Packet.of(*part, beside), *extras))))]
            )
        return self._first_later_part + len(self._later_parts)

    def parts(self, token: int) -> int:
        return self._first_later_part + len(self._later_parts)

    def warn(self, text: str) -> None:
        self.warnings[text] = None

    def _as_at_submit(self, owner: Owner, live: Any) -> Any:
        if owner not in self._frozen:
            return live
        frozen = self._frozen[owner]
        frozen |= {name: value.thaw() for name, value in frozen.items() if type(value) is _Frozen}
        return frozen


class _Frozen(NamedTuple):
    thaw: Callable[[], Any]


def _too_large(owner: Owner, name: str, value: Any) -> Callable[[], Any] | None:
    if not is_larger(value, _LARGEST_UNNAMED_BYTES):
        return None
    message = (
        f"`{label(owner, name)}` is large and no code that fn reaches names it, so it did not travel. Name it in fn."
    )
    return lambda: Call(receive, "unavailable", message)


@functools.lru_cache(maxsize=1)
def _user_modules(modules_loaded: int) -> list[str]:
    return list(filter(is_user_module, list(sys.modules)))
