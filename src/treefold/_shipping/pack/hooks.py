"""The user's code may run while a job loads, as a `__setstate__` does. What it reads must be there first."""

import copyreg
import functools
import sys
import types
from collections.abc import Iterable
from typing import Any

from treefold._python.objects import HEAP_TYPE, referents, walk
from treefold._shipping.pack.packages import is_importable, is_library_module, top_of
from treefold._shipping.pack.pickling import DeferredCall, receive
from treefold._shipping.pack.reach import Reach, Setting
from treefold._shipping.pack.variables import named_parts

_HOOKS = "__setstate__ __reduce__ __reduce_ex__ __new__ __hash__ __setattr__ __setitem__".split()  # noqa: SIM905
_LIST_HOOKS = ["append", "extend"]


def has_hooks(kind: type) -> bool:
    own = (vars(each) for each in kind.__mro__ if not is_library_module(each.__module__))
    names = _HOOKS + _LIST_HOOKS * issubclass(kind, list)
    hooks = [copyreg.dispatch_table.get(kind), *(held.get(name) for held in own for name in names)]
    return any(map(_is_written_by_the_user, hooks))


def reducers_in_reach(reach: Reach) -> list[tuple[type, Any]]:
    """What the user has given to `copyreg.pickle`, for the classes that the job's code can make."""

    def is_in_reach(kind: type) -> bool:
        top = top_of(str(kind.__module__))
        is_imported = top in sys.stdlib_module_names or (is_library_module(top) and top in reach.modules)
        is_named = is_importable(kind) or not kind.__flags__ & HEAP_TYPE  # A library's class is of no use as a copy.
        return (is_imported and is_named) or kind in reach.classes

    entries = copyreg.dispatch_table.copy().items()
    return [(kind, reduce) for kind, reduce in entries if _is_written_by_the_user(reduce) and is_in_reach(kind)]


def _is_written_by_the_user(hook: Any) -> bool:
    """A record's own methods read no globals."""
    if type(function := getattr(hook, "__func__", hook)) is not types.FunctionType:
        return False
    home, code = str(function.__globals__.get("__name__")), function.__code__
    is_generated = code.co_qualname.startswith("__create_fn__") or code.co_filename.startswith("<attrs")
    return not (is_generated or home.startswith("namedtuple_") or is_library_module(home))


def in_order(settings: list[Setting], reach: Reach) -> tuple[DeferredCall, ...]:
    """Calls that assign them. Those that run a hook come last, one by one, in the order in which they were defined."""
    is_hooked, plain, hooked = functools.cache(has_hooks), list[Setting](), list[Setting]()
    for setting in (each for each in settings if each[0] is not None):
        parts = walk([setting[2]], _parts_of, ends=(type, types.ModuleType))
        (hooked if any(map(is_hooked, map(type, parts))) else plain).append(setting)
    modules = {name: index for index, name in enumerate(list(sys.modules))}  # Each is moved as its import ends.

    def place(setting: Setting) -> tuple[int, int]:
        owner: Any = setting[0]
        if not isinstance(owner, str | int):
            owner = owner if isinstance(owner, type) else type(owner)
            owner, name = owner.__module__, owner.__name__
        else:
            name = setting[1]
        names = list(reach.spaces.get(owner, ()))
        return modules.get(owner, len(modules)) if owner != "__main__" else len(modules), [*names, name].index(name)

    return tuple(
        DeferredCall(receive, "assign", each) for each in (plain, *([each] for each in sorted(hooked, key=place)))
    )


def _parts_of(value: Any) -> Iterable[Any]:
    return (part for _, part in named_parts(value) or ()) if type(value) is types.FunctionType else referents(value)
