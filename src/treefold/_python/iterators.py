"""Which iterators only hand out what is stored, so that their items cannot change while they are drawn."""

import collections
import dis
import gc
import inspect
import itertools
import re
import types
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from treefold._libraries.table import row_of
from treefold._python.mentions import mentions

STORED = (list, tuple, set, frozenset, dict, str, bytes, range, collections.deque, np.ndarray, np.memmap)
_READERS: set[type] = {type(iter(each)) for each in ([0], (0,), {0}, {0: 0}, {0: 0}.values(), {0: 0}.items(), range(0))}
_READERS |= {itertools.count, itertools.repeat, itertools.product, itertools.combinations}
_INDEXER = type(iter(np.zeros(1)))
_MOST_SOURCES = 16
_PACKING_STEPS = re.compile(
    "LOAD_(FAST.*|DEREF|GLOBAL|CONST|COMMON_CONSTANT|SMALL_INT)|STORE_FAST.*|BUILD_(TUPLE|LIST|MAP|CONST_KEY_MAP)"
    "|UNPACK_SEQUENCE|COPY_FREE_VARS|RETURN_.*|RESUME|POP_(TOP|ITER)|YIELD_VALUE|JUMP_BACKWARD|END_FOR"
    "|CALL_INTRINSIC_1|RERAISE"
)


def rest_of(iterator: Iterator[Any]) -> Iterator[Any]:
    """A loop calls `__iter__` once. Some iterators begin again at each call, as astropy's groups do."""
    return map(next, itertools.repeat(iterator))


def runs_no_code(iterator: Any) -> bool:
    if type(iterator) in (zip, enumerate, itertools.islice):
        parts = [part for each in gc.get_referents(iterator) for part in (each if type(each) is tuple else [each])]
        return all(runs_no_code(part) for part in parts if isinstance(part, Iterator))
    if type(iterator) is _INDEXER:
        return all(type(each) in STORED or _is_a_table(type(each)) for each in gc.get_referents(iterator))
    if type(iterator) is types.GeneratorType and iterator.gi_code.co_name == "<genexpr>" and iterator.gi_frame:
        # `((shot, model) for shot in shots)`, for example, only packs what it is given.
        steps = [each.opname for each in dis.get_instructions(iterator.gi_code)]
        only_packs = [*itertools.filterfalse(_PACKING_STEPS.fullmatch, steps)] in (
            ["FOR_ITER"],
            ["GET_ITER", "FOR_ITER"],
        )
        # This is an iterator, or from Python 3.15 on the iterable itself.
        source = iterator.gi_frame.f_locals.get(".0")
        return only_packs and (type(source) in STORED or runs_no_code(source))
    if type(iterator) is types.GeneratorType and iterator.gi_frame:
        return iterator.gi_code.co_qualname in row_of(iterator.gi_frame.f_globals.get("__name__")).readers
    return type(iterator) in _READERS


def _is_a_table(kind: type) -> bool:
    index = inspect.getattr_static(kind, "__getitem__", None)
    return type(index) is types.FunctionType and index.__qualname__ in row_of(index.__module__).readers


def is_a_generators(code: types.CodeType) -> bool:
    return bool(code.co_flags & inspect.CO_GENERATOR)


def names_in(iterator: Any) -> tuple[str, ...]:
    """The globals and attributes that a generator's own code names."""
    return iterator.gi_code.co_names if type(iterator) is types.GeneratorType else ()


def code_of(iterator: Any) -> set[types.CodeType]:
    """Its own, that of the iterables which it holds, and that of the functions which those name."""
    found, seen, pending = set[types.CodeType](), dict[int, Any](), [iterator]
    while pending:
        if id(each := pending.pop()) in seen:
            continue
        seen[id(each)] = each
        if type(each) is types.GeneratorType and each.gi_frame:
            code, names = each.gi_code, each.gi_frame.f_globals
            held = (*each.gi_frame.f_locals.values(), *gc.get_referents(each))
            pending += (part for part in held if isinstance(part, Iterable))
        elif type(each) in (types.FunctionType, types.MethodType) and hasattr(each, "__code__"):
            code, names = each.__code__, each.__globals__
            pending += filter(None, [vars(each).get("__wrapped__")])
        else:
            if type(each).__module__ in ("builtins", "itertools") and isinstance(each, Iterator):
                parts = (part for held in gc.get_referents(each) for part in (held if type(held) is tuple else [held]))
                pending += itertools.islice(parts, _MOST_SOURCES)
            elif isinstance(each, Iterator):
                pending.append(type(each).__next__)
            elif type(begin := getattr(type(each), "__iter__", None)) is types.FunctionType:
                pending.append(begin)
            continue
        found.add(code)
        named = (names.get(name) for name in mentions(code).globals)
        pending += (part for part in named if type(part) is types.FunctionType)
    return found


def home_of(generator: Any) -> object:
    """The name of its module, until it has ended."""
    return generator.gi_frame and generator.gi_frame.f_globals.get("__name__")


def hides_its_place(kind: type) -> bool:
    """Whether it is a compiled iterator with no pickle, as a generator is.

    Files and cursors are there to be used again, and libraries count their own objects with `itertools`.
    """
    maker = next((each for each in kind.__mro__ if "__next__" in vars(each)), None)
    if not maker or type(vars(maker)["__next__"]) is not types.WrapperDescriptorType or maker.__module__ == "itertools":
        return False
    names = {name for each in kind.__mro__[:-1] for name in vars(each)}
    return names.isdisjoint({"__reduce__", "__reduce_ex__", "__getstate__", "seek", "execute"})
