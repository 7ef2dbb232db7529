"""A user's `__del__` gives up what the original object owns, such as a folder. A copy must not."""

import ctypes
import gc
import threading
from typing import Any

from treefold._python.users_code import is_users_function

_lock = threading.RLock()
_call_finalizer = ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyObject_CallFinalizer", ctypes.pythonapi))


def has_users_finalizer(kind: type) -> bool:
    """A library's frees memory that each copy has for itself."""
    return is_users_function(getattr(kind, "__del__", None))


def only_closes(owner: Any, kinds: tuple[type, ...]) -> bool:
    """Whether its `__del__`, and any `close` of its own, can name only `close` and its fields of those kinds."""
    fields = object.__getattribute__(owner, "__dict__") if type(owner).__dictoffset__ else {}
    harmless = {"close", "closed", *(name for name, field in fields.items() if type(field) in kinds)}
    methods = type(owner).__del__, getattr(type(owner), "close", type(owner).__del__)
    codes = [getattr(each, "__code__", None) for each in methods]
    return all(
        code and not code.co_freevars and not code.co_cellvars and harmless >= {*code.co_names} for code in codes
    )


def is_finalized(obj: Any) -> bool:
    """As a copy is, from the start."""
    return gc.is_finalized(obj)


def finalize(obj: Any) -> None:
    """Now, and not again."""
    _call_finalizer(obj)


def never_finalize(obj: Any) -> None:
    """Python finalizes an object only once (PEP 442), so this has it done now, with nothing to do."""
    kind, address = type(obj), id(obj)
    with _lock:
        own, inherited = vars(kind).get("__del__"), getattr(kind, "__del__", lambda _: None)
        type.__setattr__(kind, "__del__", lambda each: None if id(each) == address else inherited(each))
        try:
            _call_finalizer(obj)
        finally:
            if own:
                type.__setattr__(kind, "__del__", own)
            else:
                type.__delattr__(kind, "__del__")
