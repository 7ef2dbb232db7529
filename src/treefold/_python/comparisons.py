"""Whether some code may go by the identity of objects."""

import dis
import functools
import inspect
import itertools
import re
import types
from collections.abc import Iterator
from typing import Any

import numpy as np

from treefold._python.mentions import all_code, mentions
from treefold._python.objects import compares_by_identity, is_immutable, reachable, referents, walk
from treefold._python.reached import reached_from
from treefold._python.users_code import is_users_function

_LOOK_UPS = frozenset(
    {"id", "hash", "set", "frozenset", "dict", "fromkeys", "Counter", "defaultdict", "unique", "groupby", "countOf"}
    | {"get", "setdefault", "index", "count", "remove", "add", "discard", "union", "intersection", "difference"}
    | {"eq", "ne", "is_", "is_not", "contains", "__contains__", "__getitem__"}
)
_KEYING_STEPS = frozenset({"BUILD_SET", "BUILD_MAP", "SET_ADD", "MAP_ADD", "SET_UPDATE"})
_ONE_VARIABLE = frozenset({"LOAD_FAST", "LOAD_FAST_BORROW", "LOAD_FAST_CHECK", "LOAD_DEREF", "LOAD_GLOBAL"})
_ABSENT = object()
_OPERATOR = re.compile(r"__([ri]?(add|mul|matmul|or|and|xor)|lt|le|gt|ge|call|contains)__")


def may_compare_objects(roots: list[Any], fields: set[str]) -> bool:
    """Whether the user's code that these reach has a step that goes by an object's identity.

    A step like `a.grid.dx == b.grid.dx` does not count. `fields` gets its `dx`, for `hold_only_data`.
    """
    return any(_goes_by_identity(each, fields) for each in reached_from(roots, _OPERATOR.fullmatch)[1])


def tables_named_by(function: Any) -> Iterator[tuple[str, Any]]:
    """The sets and dicts among the globals and the closure of a function of the user's."""
    variables = _variables_of(function).items()
    return ((name, each) for name, each in variables if issubclass(type(each), set | frozenset | dict))


def compared_by(function: Any) -> Iterator[tuple[str, Any]]:
    """Those of its variables, and of their fields, that it compares with something or searches."""
    variables = _variables_of(function)
    for first, *fields in _compared_in(function.__code__) if variables else ():
        value = variables.get(first)
        for field in fields:
            value = inspect.getattr_static(value, field, None)
        if value is not None:
            yield ".".join([first, *fields]), value


def _variables_of(function: Any) -> dict[str, Any]:
    if not is_users_function(function):
        return {}
    code = function.__code__
    named = {name: function.__globals__.get(name) for name in sorted(mentions(code).globals)}
    cells = zip(code.co_freevars, function.__closure__ or (), strict=True)
    return named | {name: each for name, cell in cells for each in referents(cell)}


@functools.lru_cache(maxsize=1024)
def _compared_in(whole: types.CodeType) -> list[list[str]]:
    """The dotted names on the right of `in`, `is` or `==`, or before `.index` or `.count`."""
    found, path = list[list[str]](), list[str]()
    for step in (step for code in all_code(whole) for step in dis.get_instructions(code)):
        is_a_field = step.opname in ("LOAD_ATTR", "LOAD_METHOD")
        if step.opname in ("CONTAINS_OP", "IS_OP", "COMPARE_OP") or (is_a_field and step.argval in ("index", "count")):
            found, path = found + [path] * bool(path), []
        elif step.opname in ("LOAD_GLOBAL", "LOAD_DEREF"):
            path = [step.argval]
        elif step.opname != "EXTENDED_ARG":
            path = [*path, step.argval] if path and is_a_field else []
    return found


def _goes_by_identity(part: Any, fields: set[str]) -> bool:
    if issubclass(type(part), dict):
        return any(map(compares_by_identity, walk([*itertools.islice(dict.keys(part), 1)])))
    if type(part) in (types.BuiltinFunctionType, types.MethodWrapperType):
        return part.__name__ in _LOOK_UPS - {"add"}
    return is_users_function(part) and any(_compares(each, fields) for each in all_code(part.__code__))


def hold_only_data(values: list[Any], fields: set[str]) -> bool:
    """Whether each of those attributes occurs in the values, and never has an object in it."""
    found = set[str]()
    for part in reachable(values) if fields else ():
        for name in fields:
            held = inspect.getattr_static(part, name, _ABSENT)
            if type(held) is types.MemberDescriptorType or (type(part) is np.ndarray and name in ("shape", "dtype")):
                held = getattr(part, name, None)
            if held is not _ABSENT:
                if not (is_immutable(held) or (type(held) is np.ndarray and not held.dtype.hasobject)):
                    return False
                found.add(name)
    return found == fields


def _field_on_both_sides(code: types.CodeType, comparison: dis.Instruction) -> str | None:
    steps = [each for each in dis.get_instructions(code) if each.offset <= comparison.offset]
    start = len(steps) - 2
    while steps[start].opname == "LOAD_ATTR":
        start -= 1
    left, right = steps[start - 1], steps[-2]
    is_simple = steps[start].opname in _ONE_VARIABLE and not any(each.is_jump_target for each in steps[start:])
    is_the_same = left.opname == right.opname == "LOAD_ATTR" and left.argval == right.argval
    return right.argval if is_simple and is_the_same else None


def _compares(code: types.CodeType, fields: set[str]) -> bool:
    for step in _steps_on_variables(code):
        if step.opname in ("IS_OP", "CONTAINS_OP"):
            return True
        if step.opname == "COMPARE_OP" and step.argval in ("==", "!="):
            if not (field := _field_on_both_sides(code, step)):
                return True
            fields.add(field)
    return not (
        _LOOK_UPS.isdisjoint(code.co_names)
        and _KEYING_STEPS.isdisjoint(each.opname for each in dis.get_instructions(code))
    )


@functools.lru_cache(maxsize=16384)
def uses_is(code: types.CodeType) -> bool:
    """Or `id`, on anything but a constant."""
    steps = (step for each in all_code(code) for step in _steps_on_variables(each))
    return "id" in mentions(code).globals or any(step.opname == "IS_OP" for step in steps)


def _steps_on_variables(code: types.CodeType) -> Iterator[dis.Instruction]:
    """Those that do not follow the loading of a constant."""
    for before, step in itertools.pairwise(dis.get_instructions(code)):
        if before.opname not in ("LOAD_CONST", "LOAD_SMALL_INT", "LOAD_COMMON_CONSTANT"):
            yield step
