"""Watches what a submitted job runs in its caller: unpickling the result, and `op(initial, root)`.

By then the caller may have changed a global or a setting of the whole process, and neither can be put back. So the
step is watched for the code that really runs, and fails if that could read something that has changed.
"""

import io
import os
import types
from collections.abc import Callable
from typing import Any, TypeVar

from treefold._errors import InputChanged
from treefold._python.calls import run_watched
from treefold._python.frames import callers
from treefold._python.mentions import mentions
from treefold._shipping.call.globals_at_submit import GlobalsAtSubmit
from treefold._shipping.pack.moment import environment
from treefold._shipping.pack.packages import is_library_module, top_of
from treefold._shipping.pack.reach import Owner, label
from treefold._shipping.pack.settings import Settings, changed_settings

Result = TypeVar("Result")
_USE_THE_FOLDER = (io.open, os.open, os.stat, os.listdir, os.scandir, os.getcwd)
_FINDS_LIBRARIES = ("treefold._ops.thread_pools", "_find_pools")
"""It opens files to limit the threads of `op`, but none by a relative path."""


class LastStep:
    def __init__(self, at_submit: GlobalsAtSubmit, settings: Settings, *, applies_op: bool) -> None:
        """Unpickling alone is taken not to depend on a library's settings, unless it runs the user's code."""
        self._at_submit, self._settings, self._applies_op = at_submit, settings, applies_op
        self._users_code: list[tuple[types.CodeType, dict[str, Any], set[Owner]]] = []
        self._modules: set[str] = set()
        self._changed: dict[str, None] = {}
        self._filled: set[tuple[Owner, str]] = set()
        """Globals that the step's own code fills on first use. They were compared before it did."""

    def run(self, step: Callable[[], Result]) -> Result:
        """In a thread that has entered the call's `Moment`."""
        changed_before = changed_settings(self._settings)
        try:
            return run_watched(step, self)
        finally:
            self._check([*changed_before, *changed_settings(self._settings)])

    def code(self, code: types.CodeType, namespace: dict[str, Any], arguments: list[Any]) -> None:
        if is_library_module(module := namespace.get("__name__")):
            self._modules.add(str(module))
        else:
            self._users_code.append((code, namespace, self._at_submit.owners_near(code, namespace, arguments)))
            self._note_globals(*self._users_code[-1])
            facts = mentions(code, False)
            self._filled |= {(str(module), name) for name in facts.globals if {name, f"{name}["} & facts.filled}

    def builtin(self, function: Any) -> None:
        self._modules.add(getattr(function, "__module__", None) or "")
        if function in _USE_THE_FOLDER and self._users_code and _FINDS_LIBRARIES not in callers():
            self._modules.add("the working folder")

    def variable(self, name: Any) -> None:
        if self._users_code and isinstance(name, str | bytes):
            key = os.fsencode(name)
            if environment().get(key) != os.environb.get(key):
                self._changed[f"${os.fsdecode(name)}"] = None

    def _note_globals(self, code: types.CodeType, namespace: dict[str, Any], owners: set[Owner]) -> None:
        changed = self._at_submit.changed(code, namespace, owners)
        self._changed |= {f"`{label(*each)}`": None for each in changed if each not in self._filled}

    def _check(self, settings: list[str]) -> None:
        for each in self._users_code:
            self._note_globals(*each)
        used = set(map(top_of, self._modules)) if self._applies_op or self._users_code else set()
        for name in settings:
            if (words := "the working folder" if name == "os" else top_of(name)) in used:
                self._changed[words if name == "os" else f"the settings of {name}"] = None
        if self._changed:
            raise InputChanged(
                f"{', '.join([*self._changed][:5])} changed after submit, and the job's last step needed it: that "
                "unpickles the result and applies op to `initial`, in the calling process. Wait for the result before "
                "the change, or put the value into op or into fn's result."
            )
