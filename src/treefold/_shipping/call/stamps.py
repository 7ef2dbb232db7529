"""What some code reads, for code whose effects last from call to call: in live values, in compilers or by `setup`."""

import os
import types
from collections.abc import Callable
from typing import Any

import numpy as np
from blake3 import blake3

from treefold._python.mentions import may_compute_a_variables_name, mentions
from treefold._shipping.pack.cache_entries import CACHE, attributes_of
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.digests import Digester
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.reach import Owner, label
from treefold._shipping.pack.settings import capture_variables
from treefold._values.arrays import Array

State = dict[str, object]
"""Digests, by the words for what they stand for."""
HashedArrays = dict[int, tuple[Array, Any]]
_GIVE_MODULES = {"modules", "import_module", "__import__"}
_LOOK_INTO_OBJECTS = frozenset({"getattr", "hasattr", "vars", "__dict__", "attrgetter"})


class _WithoutEntries(Digester):
    """To call a cached function is not to change it."""

    hashed: HashedArrays

    def _open(self, obj: Any, seen: Any, outer: Any) -> tuple[str, Any]:
        if type(obj) is CACHE:
            return "cache", (obj.__wrapped__, attributes_of(obj))
        if type(obj) is not np.ndarray:
            return super()._open(obj, seen, outer)
        if id(obj) not in self.hashed:
            self.hashed[id(obj)] = obj, super()._open(obj, seen, outer)
        return self.hashed[id(obj)][1]  # type: ignore[no-any-return]


class Stamp:
    """Of some code, with the globals, classes and environment variables in its reach."""

    def __init__(
        self,
        *code: Any,
        hashed: HashedArrays | None = None,
        read: Callable[[Owner, Any], Any] | None = None,
        reads_maps: bool = False,
    ) -> None:
        """Stamps that are taken together may share `hashed`. For `read`, see `Reach.read`.

        Unless it `reads_maps`, a touch of a large map's file changes it.
        """
        self.state: State = {}
        self.arrays, self.data, self.look_ups = list[Array](), dict[str, Any](), frozenset[str]()
        """`data` are the globals that hold no code. By the `look_ups` it may read a global that `state` lacks."""
        if not code:
            return
        shipment = Shipment(is_stamp=True)
        shipment.reach.read = read or shipment.reach.read
        self.arrays = shipment.add({"fn": [*code]}, lenient=True, reopens=False).layout.arrays
        reach, digester = shipment.reach, _WithoutEntries(shipment)
        digester.hashed = {} if hashed is None else hashed
        digester.largest_hashed_map_bytes *= reads_maps
        state: dict[str, Any] = {}
        for owner, name in reach.sent:
            if not (isinstance(owner, type) or is_library_module(owner)):  # Two namespaces may give one label.
                value = reach.read(owner, reach.spaces[owner]).get(name)
                state.setdefault(f"`{label(owner, name)}`", []).append(digester.of(value))
        self.data = {
            name: it for name, it in reach.variables() if not (callable(it) or isinstance(it, types.ModuleType))
        }
        for each in code:
            state.setdefault(f"`{getattr(each, '__qualname__', 'a callable')}` itself", []).append(digester.of(each))
        digester.of([*reach.classes])
        state |= {f"the class `{name}`": digest for name, digest in digester.classes.items()}
        # Many imports set a variable, so only code that could compute a name depends on all that are set.
        aliases = (name for name, it in reach.variables() if it is os.environ or it is os.getenv)
        may_read_any = any(not name.endswith(("environ", "getenv")) for name in aliases)
        may_read_any |= any(may_compute_a_variables_name(each) for _, each in reach.visited)
        variables = capture_variables(reach.strings, with_changed=may_read_any)
        self.state = state | {f"${name}": value for name, value in variables.items()}

        named = frozenset(name for _, each in reach.visited for name in mentions(each).globals)
        has_a_module = reach.names & _GIVE_MODULES or not all(map(is_library_module, reach.as_objects))
        self.look_ups = named & {"globals", "eval", "exec"} | _LOOK_INTO_OBJECTS & (
            reach.names if has_a_module else set()
        )

    @property
    def text(self) -> str:
        return blake3(repr(sorted(self.state.items())).encode()).hexdigest(16) if self.state else ""


def changes(old: State, new: State) -> str:
    """The first few, in words."""
    return ", ".join([each for each in old | new if old.get(each) != new.get(each)][:3])
