"""Module globals that cannot be pickled, such as locks and loaded libraries. A worker's own import makes its own.

That is only right if the caller's is still as its import made it, or is a cache that a worker can fill by itself.
"""

import contextvars
import threading
from collections.abc import Iterator
from typing import Any, NamedTuple

from treefold._errors import NotSerializable
from treefold._usercode.purity import fingerprint, is_unset
from treefold._usercode.variables import variables


class LeftBehind(NamedTuple):
    """It takes the place of the value in a setting."""

    reason: str
    parts: dict[str, Any]

    @classmethod
    def describe(cls, label: str, value: Any, error: Exception) -> "LeftBehind":
        return cls(str(error), {name: _mark(part) for name, part in _parts(label, value) if not is_unset(part)})

    def stand_in(self, label: str, imported: Any) -> Any:
        """What the job uses instead, given what the worker's import made."""
        if is_unset(imported):
            return None if imported is None else imported.copy()
        ours = dict(_parts(label, imported))
        unfilled = tuple(name + step for name, part in ours.items() if is_unset(part) for step in "[.")
        for name, mark in self.parts.items():
            opened_on_demand = name in ours and ours[name] is None and not isinstance(mark, bytes)
            if not (name.startswith(unfilled) or opened_on_demand or (name in ours and _mark(ours[name]) == mark)):
                raise NotSerializable(
                    f"`{label}` cannot be pickled ({self.reason}), and importing its module does not give the "
                    f"caller's `{name}`. Keep settings apart from open files and locks, and open those inside fn."
                )
        return imported


def _parts(label: str, value: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(value, contextvars.ContextVar):
        return variables([(f"{label}.get()", value.get(None))])
    return variables([(label, vars(value) if isinstance(value, threading.local) else value)], with_globals=False)


def _mark(value: Any) -> Any:
    """The bits of what can be pickled. Of anything else, its type and the path that it was opened from."""
    return fingerprint(value, True) or (type(value).__name__, str(getattr(value, "name", "")))
