"""Objects that travel as their attributes, since their usual pickles would fail or give the import's."""

import types
from typing import Any

from treefold._python.containers import attributes
from treefold._python.objects import shows_all_its_state
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.variables import is_plain_user_class


def is_a_decorator(obj: Any) -> bool:
    """Whether it wraps a function, and has no pickling of its own but by name, which would give the import's."""
    kind: Any = type(obj)
    if not (callable(obj) and shows_all_its_state(obj) and "__wrapped__" in attributes(obj)):
        return False
    return kind.__getstate__ is object.__getstate__ and (
        kind.__reduce__ is object.__reduce__ or type(obj.__reduce__()) is str
    )


def goes_by_its_name(obj: Any) -> bool:
    """Whether it is an object of the user's whose pickle is the name of a global, which would give the import's."""
    kind: Any = type(obj)
    if type(hook := kind.__reduce__) is not types.FunctionType or is_library_module(hook.__module__):
        return False
    return kind.__new__ is object.__new__ and not hasattr(kind, "__slots__") and type(obj.__reduce__()) is str


def would_not_load(obj: Any) -> bool:
    """A settings object's `__getattr__` recurses while it is empty, and a `__new__` may need arguments."""
    kind: Any = type(obj)
    has_hooks = hasattr(kind, "__getattr__") or type(kind.__new__) is types.FunctionType
    is_plain = has_hooks and is_plain_user_class(kind) and shows_all_its_state(obj)
    return is_plain and not any(hasattr(kind, hook) for hook in ("__setstate__", "__getnewargs__", "__slots__"))
