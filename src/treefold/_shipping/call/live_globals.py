"""What the code in live values reads. It must not change while they last.

A value may keep what it computes from that, as a cached property or a compiled kernel does. One that was built again
after a loss would compute it anew, so a result would mix the old and the new.
"""

from typing import Any

from treefold._python.mentions import mentions
from treefold._shipping.pack.cache_entries import CACHE, attributes_of
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.digests import Digester
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.reach import label
from treefold._shipping.pack.settings import capture_variables

_GIVE_MODULES = {"modules", "import_module", "__import__"}
_LOOK_INTO_OBJECTS = frozenset({"getattr", "hasattr", "vars", "__dict__", "attrgetter"})


class _WithoutEntries(Digester):
    """To call a cached function is not to change it."""

    def _open(self, obj: Any, seen: Any, outer: Any) -> tuple[str, Any]:
        if type(obj) is CACHE:
            return "cache", (obj.__wrapped__, attributes_of(obj))
        return super()._open(obj, seen, outer)


def _shipment_of(code: list[Any]) -> Shipment:
    (shipment := Shipment(is_stamp=True)).add({"fn": code}, lenient=True, reopens=False)
    return shipment


def computed_look_ups(code: list[Any]) -> frozenset[str]:
    """The functions by which it may read a global that `state_read_by` lacks."""
    reach = _shipment_of(code).reach
    named = frozenset(name for _, each in reach.visited for name in mentions(each).globals)
    has_a_module = reach.names & _GIVE_MODULES or not all(map(is_library_module, reach.as_objects))
    return named & {"globals", "eval", "exec"} | _LOOK_INTO_OBJECTS & (reach.names if has_a_module else set())


def state_read_by(code: list[Any]) -> dict[str, object]:
    """The globals, classes and environment variables in its reach, by the words for them."""
    if not code:
        return {}
    shipment = _shipment_of(code)
    reach, digester = shipment.reach, _WithoutEntries(shipment)
    state: dict[str, Any] = {}
    for owner, name in reach.sent:
        if not (isinstance(owner, type) or is_library_module(owner)):  # Two namespaces may give one label.
            state.setdefault(f"`{label(owner, name)}`", []).append(digester.of(reach.spaces[owner].get(name)))
    digester.of([*reach.classes])
    state |= {f"the class `{name}`": digest for name, digest in digester.classes.items()}
    return state | {f"${name}": value for name, value in capture_variables(reach.strings).items()}
