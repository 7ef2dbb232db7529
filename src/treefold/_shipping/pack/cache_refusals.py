"""What a user is told when a cached function breaks its rule."""

import reprlib
import sys
import types
import weakref
from pathlib import PurePath
from typing import Any, NamedTuple

import numpy as np

from treefold._errors import ImpureFunction
from treefold._python.containers import attributes
from treefold._python.objects import ATOMS
from treefold._shipping.pack.cache_entries import is_a_librarys_object
from treefold._shipping.pack.identity import globals_of
from treefold._shipping.pack.packages import SCRIPT
from treefold._values.sameness import are_same

_DEEPEST_NAMED, _MOST_SHOWN = 6, 4
LOOPS = ".types"
"""In the place of arguments, for the loops that a ufunc has compiled."""
_names: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()
_short = reprlib.Repr()
_short.maxstring = _short.maxother = 100


def shown(value: Any) -> str:
    """It runs no code of the user's, and is the same in any process."""
    if type(value) in ATOMS or issubclass(type(value), PurePath):
        is_huge = type(value) is int and value.bit_length() > 256  # Python refuses to write out the longest.
        return "<int>" if is_huge else _short.repr(value)
    if type(value) in (tuple, list) and len(value) <= _MOST_SHOWN and ATOMS.issuperset(map(type, value)):
        return ("({})" if type(value) is tuple else "[{}]").format(", ".join(map(shown, value)))
    return f"<{type(value).__name__}>"


class Cached(NamedTuple):
    """A cached call or property, in the words of the user's code."""

    name: str
    arguments: str
    """With their brackets. A property has none."""

    @classmethod
    def of(cls, cache: Any, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> "Cached":
        words = [*map(shown, arguments), *(f"{key}={shown(each)}" for key, each in keywords.items())]
        return cls(_name_of(cache), f"({', '.join(words)})")

    def differs_between_workers(self, one: str, other: str, is_in_one: bool = False) -> ImpureFunction:
        if self.arguments == LOOPS:
            return ImpureFunction(
                f"`{self.name}` compiles a loop for the first types that it meets, and casts later ones to those. "
                f"Workers met {one} and {other} in different orders, so they would not give a loop's values. List its "
                "signatures in `vectorize`."
            )
        both = f"{one} and then {other}" if is_in_one else f"{one} in one worker and {other} in another"
        found = both if one and other and one != other else "different values"
        return self._is_made_up(found)

    def holds_a_stamp(self, value: str, stamp: str) -> ImpureFunction:
        return self._is_made_up(f"{value}, which holds {stamp}")

    def _is_made_up(self, found: str) -> ImpureFunction:
        return ImpureFunction(
            f"`{self._call}` is cached, so a loop would have one value of it. But each worker computes its own, and it "
            f"gave {found}.\n- For one value everywhere: {self.capture}\n"
            f"- If each worker is to have its own, as with a work folder or a pointer: {self._list}."
        )

    def differs_from_the_callers(self, value: Any, *callers: Any) -> ImpureFunction:
        """`callers` is empty if that value could not travel."""
        found = "it got another value than your process has cached"
        if callers:
            path, theirs, own = _first_difference(callers[0], value)
            how = f"is {own} there, and {theirs}" if own != theirs else "is not the same there as"
            found = f"`{self._call}{path}` {how} in your process"
        return ImpureFunction(
            f"{self.is_repeated}, and {found}.\n"
            f"- To use your value, with any changes that you made to it: {self.capture}\n"
            f"- If yours is out of date, or its library has changed it as it was used: {self._clear}.\n"
            f"- If each worker is to have its own, as with a work folder or a pointer: do that, and {self._list}."
        )

    def cannot_be_compared(self) -> ImpureFunction:
        return ImpureFunction(
            f"{self.is_repeated}, and a part of your value has no pickle, so nothing shows that a worker's is the "
            f"same.\n- To let each worker make its own, {self._clear}, and repeat in `setup=` what you did to yours."
        )

    def would_write(self, path: str) -> ImpureFunction:
        return ImpureFunction(
            f"{self.is_repeated}, and that would write to {path} once more. "
            f"It was stopped.\n- To run it only in your process: {self.capture}\n"
            f"- If each worker is to have its own, as with a work folder or a log: {self._clear}, and {self._list}."
        )

    def failed(self, summary: str) -> ImpureFunction:
        return ImpureFunction(
            f"{self.is_repeated}, and there it raised {summary}\n- To run it only in your process: {self.capture}"
        )

    def holds_a_generator(self, generator: types.GeneratorType) -> ImpureFunction:  # type: ignore[type-arg]
        return ImpureFunction(
            f"`{self.name}` has cached a generator, `{generator.__qualname__.rpartition('.')[2]}`. In a loop each "
            "item would go on where the last one stopped, but each worker begins it anew.\n"
            f"- Cache a list.\n- Only if no two items use the same one: {self._list}."
        )

    @property
    def is_repeated(self) -> str:
        return f"each worker runs the cached call `{self._call}` again"

    @property
    def _call(self) -> str:
        return self.name + self.arguments

    @property
    def capture(self) -> str:
        if not self.arguments:
            return "read it once before the job."
        return f"set `value = {self._call}` before the job, and let fn use `value`."

    @property
    def _clear(self) -> str:
        return f"call `{self.name}.cache_clear()` before the job"

    @property
    def _list(self) -> str:
        return f"pass `scratch=[{self.name}]`" if self.arguments else "list its object in `scratch=`"


def _name_of(cache: Any) -> str:
    """After `cached = functools.cache(load)`, a remedy has to say `cached`."""
    if cache not in _names:
        modules = filter(None, (sys.modules.get(each) for each in (cache.__module__, SCRIPT)))
        spaces = [getattr(cache.__wrapped__, "__globals__", {}), *map(globals_of, modules)]
        names = [name for space in spaces for name, each in list(dict.items(space)) if each is cache]
        own = getattr(cache, "__qualname__", "<function>").rpartition("<locals>.")[2]
        _names[cache] = own if own in names else min(names, default=own)
    return _names[cache]


def _first_difference(one: Any, other: Any) -> tuple[str, str, str]:
    """Where it lies, and what each has there."""
    path = ""
    for _ in range(_DEEPEST_NAMED):
        first, second = _steps_into(one), _steps_into(other)
        if type(one) is not type(other):
            break
        if step := next((each for each in first | second if each not in first or each not in second), ""):
            theirs, own = (shown(each[step]) if step in each else "missing" for each in (first, second))
            return path + step, theirs, own
        if not (step := next((each for each in first if not are_same(first[each], second[each])), "")):
            break
        path, one, other = path + step, first[step], second[step]
    return path, shown(one), shown(other)


def _steps_into(value: Any) -> dict[str, Any]:
    if isinstance(value, dict):
        return {f"[{shown(key)}]": each for key, each in value.items()}
    if isinstance(value, list | tuple):
        return {f"[{index}]": each for index, each in enumerate(value)}
    if type(value) in ATOMS or isinstance(value, type | np.ndarray) or is_a_librarys_object(value):
        return {}
    return {f".{name}": each for name, each in attributes(value).items()} if type(value).__dictoffset__ < 0 else {}
