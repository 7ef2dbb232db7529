"""What a worker may ask its driver during a job. A node asks each question once, and shares the answer."""

import functools
import pickle
import sys
import threading
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from treefold._pack.arrays import LARGE_BYTES
from treefold._pack.code import Part, Shipment
from treefold._pack.identity import Space, globals_of
from treefold._pack.modules import catalogue
from treefold._pack.packages import SCRIPT, is_library_module, is_user_module
from treefold._pack.packet import Packet, to_message
from treefold._pack.pickling import Call, receive
from treefold._pack.reach import Owner, label
from treefold._pack.settings import capture_variables
from treefold._pack.snapshot import freeze
from treefold._pack.working_folder import find
from treefold._python.objects import is_immutable, is_larger

_LARGEST_UNNAMED_BYTES = 4 * LARGE_BYTES
"""A larger global is not copied for `submit`, nor sent for a look at all of a module."""


class LaterPart(NamedTuple):
    packet: Packet
    files: bytes
    variables: dict[str, str | None]


class LateGlobals:
    """The large globals that a function's workers last asked for. Its next call sends them with `fn`, as blocks."""

    def __init__(self) -> None:
        self.names: list[tuple[Space, str]] = []

    def send_ahead(self, shipment: Shipment, memory: int) -> list[Part]:
        """This call may need none of them, so they get only a share of a node."""
        reach, names = shipment.reach, self.names
        for space, name in names:
            held = globals_of(sys.modules[str(space)]) if space in sys.modules else {}
            if name in held and not is_larger(held[name], memory // 4 // len(names)):
                reach.pending += reach.unsent(reach.add_space(held), [name])
        return [shipment.add({}, lenient=True)] if reach.pending else []


class Answers:
    """Each public method answers the question of that name. Its arguments are the question's rest."""

    def __init__(self, shipment: Shipment, parts: int, late: LateGlobals) -> None:
        self._late, self._asked = late, list[tuple[Space, str]]()
        self._shipment, self._first_later_part = shipment, parts
        self._known = len(shipment.reach.modules), len(shipment.reach.strings)
        self._later_parts: list[list[memoryview]] = []
        self._frozen: dict[Owner, dict[str, Any]] = {}
        self._called_at = time.monotonic()
        self.lock = threading.RLock()

    def freeze_namespaces(self) -> None:
        """Keep the user's globals as they are now, for a job whose caller goes on.

        What they hold is copied too, in the namespaces where the job's code could look a name up.
        """
        reach = self._shipment.reach
        spaces: dict[Space, Any] = {
            name: globals_of(sys.modules[name]) for name in _own_modules(tuple(sys.modules)) if name in sys.modules
        }
        spaces |= {space: held for space, held in reach.spaces.items() if not is_library_module(space)}
        deep = set(reach.as_objects)
        if not reach.names.isdisjoint(("globals", "eval", "exec")):
            deep.update(reach.spaces)
        if not reach.names.isdisjoint(("import_module", "__import__", "modules")):
            deep.update(spaces.keys() - {SCRIPT})
        for space, held in spaces.items():
            self._frozen[space] = dict(held)
            if space in deep:
                classes = [each for each in held.values() if issubclass(type(each), type) and each.__module__ == space]
                for owner in (space, *classes):
                    self._freeze(owner, dict(vars(owner) if isinstance(owner, type) else held))
        reach.read = self._as_at_submit

    def _freeze(self, owner: Owner, held: dict[str, Any]) -> None:
        self._frozen[owner] = held
        for name, value in held.items():
            is_code = callable(value) or hasattr(type(value), "__get__")
            if not (
                is_code or is_immutable(value) or name.startswith("__") or (owner, name) in self._shipment.reach.sent
            ):
                held[name] = _Frozen(_too_large(owner, name, value) or freeze(value))

    def answer(self, question: bytes) -> list[memoryview]:
        method, *arguments = pickle.loads(question)
        if method == "find":  # Without the lock, since a digest may take minutes.
            return to_message(lambda _: find(*arguments[:2]))
        with self.lock:
            if method == "part":
                return self._later_parts[arguments[0] - self._first_later_part]
            found = getattr(self, method)(*arguments)
        return to_message(lambda _: found)

    def age(self, token: str) -> float:
        """The seconds since the call."""
        return time.monotonic() - self._called_at

    def file(self, module: str) -> bytes:
        return catalogue.look_again(module)

    def globals(self, space: Space, name: str | None) -> tuple[int, list[str]]:
        """How many parts a worker must load to have that global, or all for None, and the names."""
        reach, names = self._shipment.reach, []
        if space in reach.spaces or space in sys.modules:
            reach.add_space(held := reach.spaces.get(space) or globals_of(sys.modules[str(space)]))
            names = [name] if name else list(reach.read(space, held))
            for _, each, value in reach.unsent(space, names):
                refusal = None if name else _too_large(space, each, value)
                reach.pending.append((space, each, refusal() if refusal else value))
                if name and _too_large(space, name, value):
                    self._late.names = self._asked = [*self._asked, (space, name)]
        return self.send_news(reopens=bool(name)), names

    def send_news(self, *, reopens: bool = True) -> int:
        """Make a later part of what has come into reach, if anything has. It gives the number of parts."""
        reach = self._shipment.reach
        reach.pending = reach.take_pending()
        if reach.pending or self._known != (len(reach.modules), len(reach.strings)):
            part = self._shipment.add({}, lenient=True, reopens=reopens)
            reach = self._shipment.reach
            self._known = len(reach.modules), len(reach.strings)
            extras = catalogue.bundle(reach.modules), capture_variables(reach.strings)
            self._later_parts.append(
                [memoryview(b"".join(to_message(lambda beside: LaterPart(Packet.of(*part, beside), *extras))))]
            )
        return self.parts(0)

    def names(self) -> dict[Space, list[str]]:
        reach = self._shipment.reach
        spaces = {name: globals_of(sys.modules[name]) for name in _own_modules(tuple(sys.modules))} | reach.spaces
        return {space: [name for name in reach.read(space, held) if name[:2] != "__"] for space, held in spaces.items()}

    def parts(self, token: int) -> int:
        """`token` only makes the question a new one, so that a node does not repeat an earlier answer."""
        return self._first_later_part + len(self._later_parts)

    def _as_at_submit(self, owner: Owner, live: Any) -> Any:
        if owner not in self._frozen:
            return live
        frozen = self._frozen[owner]
        frozen |= {name: value.thaw() for name, value in frozen.items() if type(value) is _Frozen}
        return frozen


class _Frozen(NamedTuple):
    thaw: Callable[[], Any]


def _too_large(owner: Owner, name: str, value: Any) -> Callable[[], Any] | None:
    if callable(value) or not is_larger(value, _LARGEST_UNNAMED_BYTES):
        return None
    message = (
        f"`{label(owner, name)}` is large and no code that fn reaches names it, so it did not travel. Name it in fn."
    )
    return lambda: Call(receive, "unavailable", message)


@functools.lru_cache(maxsize=1)
def _own_modules(loaded: tuple[str, ...]) -> list[str]:
    return [SCRIPT, *filter(is_user_module, loaded)]
