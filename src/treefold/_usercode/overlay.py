"""Lays one job's view of the process over a worker, and takes it off again when another job's turn comes."""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any, ClassVar

from treefold._usercode.caches import ONE_JOB_ONLY, clear_unless_stamped
from treefold._usercode.left_behind import LeftBehind
from treefold._usercode.process_state import State, swap_state, swap_variables
from treefold._usercode.reach import Setting

_ABSENT: Any = object()


class Overlay:
    _in_force: ClassVar["Overlay | None"] = None

    def __init__(self, variables: dict[str, str | None], search_path: list[str]) -> None:
        self._variables = variables
        self._state: State = {}
        self._settings: list[Setting] = []
        """The job's values while it is withdrawn, and those that they replaced while it is in force."""
        self._caches: list[tuple[Any, bytes]] = []
        self.left_behind: dict[str, str] = {}
        """The globals that could not be pickled, and why."""
        sys.path += [entry for entry in search_path if entry not in sys.path]

    def apply(self) -> None:
        if Overlay._in_force is not self:
            if Overlay._in_force:
                Overlay._in_force.withdraw()
            self._swap()
            Overlay._in_force = self
            self.use_caches(self._caches)

    def withdraw(self) -> None:
        if Overlay._in_force is self:
            Overlay._in_force = None
            self._swap()

    def add_state(self, state: State) -> None:
        """Like `add_setting`, this is for an overlay that is in force."""
        self._state |= swap_state(state)

    def add_setting(self, setting: Setting) -> None:
        if type(setting.value) is LeftBehind:
            self.left_behind[setting.label] = setting.value.reason
            setting = setting._replace(value=setting.value.stand_in(setting.label, _read(setting)))
        self._settings.append(_exchange(setting))

    def use_caches(self, caches: list[tuple[Any, bytes]]) -> None:
        self._caches = caches
        for cached, stamp in caches:
            clear_unless_stamped(cached, stamp)

    def remove(self) -> None:
        """Withdraw it for good. A cache that is of no use to a later job must not keep this job's inputs."""
        self.withdraw()
        self.use_caches([(cached, b"") for cached, stamp in self._caches if stamp.startswith(ONE_JOB_ONLY)])

    def add_class(self, kind: type) -> None:
        """Jobs that share a class each load their own methods into it, with their own globals."""
        self._settings += [
            Setting(None, f"{kind.__name__}.{name}", kind, name, value)
            for name, value in vars(kind).items()
            if callable(value) or not name.startswith("_") or isinstance(value, property | classmethod)
        ]

    def current_values(self) -> Iterator[tuple[str, Any]]:
        return ((each.label, _read(each)) for each in self._settings if each.name != "__code__")

    def _swap(self) -> None:
        # Undoing must go in the opposite order, in case two settings name one place.
        self._settings = [_exchange(setting) for setting in reversed(self._settings)]
        self._state = swap_state(self._state)
        self._variables = swap_variables(self._variables)


def _read(setting: Setting) -> Any:
    if isinstance(setting.owner, type):
        return vars(setting.owner).get(setting.name, _ABSENT)
    return getattr(setting.owner, setting.name, _ABSENT)


def _exchange(setting: Setting) -> Setting:
    replaced = _read(setting)
    if setting.value is _ABSENT:
        with contextlib.suppress(AttributeError):
            delattr(setting.owner, setting.name)
    elif setting.name == "__code__" and replaced == setting.value:
        pass  # the interpreter has already specialized this one
    elif replaced is not setting.value:
        setattr(setting.owner, setting.name, setting.value)
    return setting._replace(value=replaced)
