"""Refuses the use of what the caller has patched in a library, unless `setup` or an import has patched it here too."""

import contextlib
import importlib
import inspect
import types
from collections.abc import Callable, Iterator
from typing import Any

from treefold._guards.checks import generators
from treefold._python.contexts import around_users_code
from treefold._python.frames import callers
from treefold._shipping.loading.loaded import LoadedJob
from treefold._shipping.pack.identity import globals_of
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.patches import USERS, Patch, describe

_ABSENT: Any = object()


class _StandIn:
    """It leaves the library's own function to treefold, to imports, and to a later patch that wraps it."""

    def __init__(self, owner: Any, name: str, own: Any, refuse: Callable[[], object]) -> None:
        self._place, self._own, self._refuse = (owner, name), own, refuse

    def _use(self) -> Any:
        owner, name = self._place
        is_in_place = _held_by(owner).get(name, self if self._own is _ABSENT else None) is self
        if is_in_place and _is_for_the_user():
            self._refuse()
        if self._own is _ABSENT:
            raise AttributeError(name)
        return self._own

    def __get__(self, obj: Any, kind: type | None = None) -> Any:
        if obj is None and type(self._own) is types.FunctionType:  # It may only be listed, or be about to be patched.
            return self
        own = self._use()
        return own.__get__(obj, kind) if hasattr(type(own), "__get__") else own

    def __call__(self, /, *arguments: Any, **keywords: Any) -> Any:
        return self._use()(*arguments, **keywords)

    def __getattr__(self, name: str) -> Any:
        if self._own is _ABSENT:
            raise AttributeError(name)
        return getattr(self._own, name)


def _is_for_the_user() -> bool:
    for module, function in callers():
        if function == "<module>" and is_library_module(module):
            return False
        if module == generators.__name__ or not is_library_module(module):
            return function != "<module>"
        if module.startswith("treefold.") and module != __name__:
            return False
    return True  # The thread is a library's, which the user's code has started.


def _asking(stand_in: _StandIn, missing: str, otherwise: Any) -> Callable[[str], Any]:
    """A module's `__getattr__`. A stand-in among its globals would make `hasattr` true."""

    def get(name: str) -> Any:
        if name == missing:
            return stand_in._use()
        if otherwise is _ABSENT:
            raise AttributeError(f"module {stand_in._place[0].__name__!r} has no attribute {name!r}")
        return otherwise(name)

    return get


def _held_by(owner: Any) -> Any:
    return vars(owner) if isinstance(owner, type) else globals_of(owner)


@around_users_code
def refusing_patches(job: LoadedJob) -> Iterator[None]:
    """For one task."""
    with contextlib.ExitStack() as stack:
        for patch in job.manifest.patches:
            _stand_in_for(patch, job, stack)
        yield


def _stand_in_for(patch: Patch, job: LoadedJob, stack: contextlib.ExitStack) -> None:
    try:
        module = importlib.import_module(patch.module)
        owner = getattr(module, patch.kind) if patch.kind else module
    except (ImportError, AttributeError):  # Then the job cannot use it here.
        return
    name = patch.name
    own = inspect.getattr_static(owner, name, _ABSENT) if patch.kind else getattr(owner, name, _ABSENT)
    description = describe(own, patch.module)
    if description == patch.description or (job.roots["setup"] and description.startswith(USERS)):
        return
    refuse: Any = job.unavailable(
        f"`{'.'.join(filter(None, patch[:3]))}` is {patch.description} in your process, and a worker has the library "
        "as it is installed. Repeat the assignment in setup=, or use your own function or value by its own name."
    )
    kind = type(own)
    if own is _ABSENT or kind is types.BuiltinFunctionType or (hasattr(kind, "__get__") and not _stores(own)):
        stand_in: Any = _StandIn(owner, name, own, refuse)
        if own is _ABSENT and not patch.kind:
            name, stand_in = "__getattr__", _asking(stand_in, name, _held_by(owner).get("__getattr__", _ABSENT))
        before = _held_by(owner).get(name, _ABSENT)
        _put(owner, name, stand_in)
        stack.callback(lambda: _put(owner, name, before) if _held_by(owner).get(name) is stand_in else None)
    elif patch.is_named:  # Nothing can stand in for a number, a class or a ufunc.
        refuse()


def _stores(descriptor: Any) -> bool:
    return bool(descriptor.fset) if type(descriptor) is property else hasattr(type(descriptor), "__set__")


def _put(owner: Any, name: str, value: Any) -> None:
    home: Any = type if isinstance(owner, type) else types.ModuleType
    if value is _ABSENT:
        home.__delattr__(owner, name)
    else:
        home.__setattr__(owner, name, value)
