"""Refuses a live value that holds a copy of one of the caller's objects that compare by identity.

Each later call brings a copy of its own, so `is`, `in` and a dict would take the two for different objects.
"""

import enum
import logging
import types
from collections.abc import Iterable
from typing import Any

from treefold._errors import ImpureFunction
from treefold._shipping.pack.caches import recipe_of
from treefold._shipping.pack.identity import Originals
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.pickling import by_name

_ONE_IN_A_WORKER = (type, enum.Enum, types.ModuleType, logging.Logger)


def refuse_copies(name: str, parts: list[Any], job: Originals, of_items: Iterable[Any]) -> None:
    """`parts` are all that the values hold. `of_items` are the objects with tokens that their items have brought."""
    callers = {*map(id, job.objects.values()), *map(id, of_items)}
    callers -= {id(each.__func__) for each in parts if type(each) is types.MethodType}
    for each in parts:
        if id(each) not in callers or issubclass(type(each), _ONE_IN_A_WORKER):
            continue
        if type(each) is types.FunctionType or (callable(each) and recipe_of(each)):
            what, remedy = f"function `{getattr(each, '__name__', '...')}`", "Call it as a global, from a lambda"
        elif not _is_found_by_name(each, job):
            what, remedy = f"{type(each).__qualname__} object", "Keep its index, or a `copy.deepcopy` of it"
        else:
            continue
        raise ImpureFunction(
            f"a value of {name} holds your {what}, which compares by identity. A live value would hold a copy, which "
            f"`is`, `in` and a dict would not take for yours in later calls. {remedy}."
        )


def _is_found_by_name(obj: Any, job: Originals) -> bool:
    """In a library, so that every job gets the same object."""
    if not is_library_module(type(obj).__module__):
        return False
    reduced = job.pickler().reduction(obj)
    return reduced is None or (reduced[0] is by_name and is_library_module(reduced.arguments[0]))
