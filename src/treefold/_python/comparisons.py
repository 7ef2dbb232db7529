"""Whether some code may go by the identity of objects."""

import dis
import functools
import itertools
import re
import types
from collections.abc import Iterable, Iterator
from typing import Any

from treefold._python.finalizers import is_users_function
from treefold._python.mentions import all_code, mentions
from treefold._python.objects import compares_by_identity, referents, walk

_LOOK_UPS = frozenset(
    {"id", "hash", "set", "frozenset", "dict", "fromkeys", "Counter", "defaultdict", "unique", "groupby", "countOf"}
    | {"get", "setdefault", "index", "count", "remove", "add", "discard", "union", "intersection", "difference"}
    | {"eq", "ne", "is_", "is_not", "contains", "__contains__", "__getitem__"}
)
_KEYING_STEPS = frozenset({"BUILD_SET", "BUILD_MAP", "SET_ADD", "MAP_ADD", "SET_UPDATE"})
_OPERATOR = re.compile(r"__([ri]?(add|mul|matmul|or|and|xor)|lt|le|gt|ge|call|contains)__")


def may_compare_objects(roots: list[Any]) -> bool:
    """Whether the user's code that these reach has a step that goes by an object's identity."""
    names, members = set[str](), list[tuple[str, Any]]()

    def parts_of(part: Any) -> Iterable[Any]:
        if _is_the_users(part):
            names.update((facts := mentions(part.__code__)).names | facts.strings)
            held = referents(*part.__closure__ or ())
            return [*map(part.__globals__.get, facts.globals), *held, *(part.__defaults__ or ())]
        if type(part) is functools.partial:
            return [part.func, *part.args, *part.keywords.values()]
        if type(part) in (types.MethodType, staticmethod, classmethod, property):
            return referents(part)
        if issubclass(type(part), type | types.ModuleType):
            owners = part.__mro__ if issubclass(type(part), type) else [part]
            members.extend(each for owner in owners for each in [*vars(owner).items()])
        return [type(part)] if type(part) is not type else []

    seen: dict[int, Any] = {}
    while new := {id(each): each for each in walk(roots, parts_of, ends=()) if id(each) not in seen}:
        if any(map(_goes_by_identity, new.values())):
            return True
        seen |= new
        roots = [each for name, each in members if id(each) not in seen and _may_be_used(name, each, names)]
    return False


def _is_the_users(function: Any) -> bool:
    return is_users_function(function) and not str(function.__module__).startswith("treefold.")


def _may_be_used(name: str, member: Any, names: set[str]) -> bool:
    is_special = bool(_OPERATOR.fullmatch(str(name))) and _is_the_users(member)
    return is_special or (name in names and type(member) is not types.BuiltinFunctionType)


def _goes_by_identity(part: Any) -> bool:
    if issubclass(type(part), dict):
        return any(map(compares_by_identity, walk([*itertools.islice(dict.keys(part), 1)])))
    if type(part) in (types.BuiltinFunctionType, types.MethodWrapperType):
        return part.__name__ in _LOOK_UPS - {"add"}
    return _is_the_users(part) and any(map(_compares, all_code(part.__code__)))


def _compares(code: types.CodeType) -> bool:
    for step in _steps_on_variables(code):
        if step.opname in ("IS_OP", "CONTAINS_OP") or (step.opname == "COMPARE_OP" and step.argval in ("==", "!=")):
            return True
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
