"""Reads from a class's code what goes into a hash that its objects keep, where no usual expression gives that hash."""

import dis
import inspect
import itertools
import numbers
import sys
import types
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from treefold._python.finalizers import is_users_function
from treefold._python.mentions import arguments_of

CONTENT = ""
"""The name, among its fields, of what a container holds."""
_TEXT = "any text"
_MAKE_TEXT = frozenset({"str", "repr", "format", "bytes", "chr", "hex", "tobytes", "__name__", "__qualname__"})
_GIVE_THE_CLASS = ("type", "__class__")


def unsteady_parts(value: Any) -> Iterator[Any]:
    """Samples of what has another hash in another process. A NaN's is its address, as `None`'s was before 3.12."""
    if isinstance(value, tuple | list | set | frozenset):
        yield from itertools.chain.from_iterable(map(unsteady_parts, value))
    elif value is None or isinstance(value, type):
        yield value
    elif not isinstance(value, numbers.Number):
        yield _TEXT
    elif value != value:
        yield value


@dataclass
class Hashed:
    constants: list[Any] = field(default_factory=list)
    attributes: set[str] = field(default_factory=set)
    parameters: set[str] = field(default_factory=set)
    takes_its_class: bool = False
    takes_all_fields: bool = False

    def unsteady(self, kind: type, fields: Mapping[str, Any]) -> tuple[Any, ...]:
        """A parameter is taken to be the field of its name. If there is none, any field may have been hashed."""
        takes_all = self.takes_all_fields or CONTENT in fields or not (self.attributes or self.parameters)
        takes_all |= not self.parameters <= {name.lstrip("_") for name in fields}
        named = (name for name in fields if name in self.attributes or name.lstrip("_") in self.parameters)
        hashed = [*self.constants, *(fields[name] for name in (fields if takes_all else named))]
        return tuple({id(each): each for each in unsteady_parts(hashed + [kind] * self.takes_its_class)}.values())


def find_hashed(kind: type, keepers: Iterable[Any], methods: Mapping[str, Any]) -> Hashed:
    """`keepers` are those of the `methods` that assign the hash."""
    reader = _Reader(kind, methods)
    for function in keepers:
        reader.read_what_it_hashes(function)
    return reader.found


class _Reader:
    def __init__(self, kind: type, methods: Mapping[str, Any]) -> None:
        self._kind, self._methods, self._followed, self.found = kind, methods, set[Any](), Hashed()

    def read_what_it_hashes(self, function: Any) -> None:
        if steps := [*arguments_of(function.__code__, "hash")]:
            self._read(function, steps, function.__code__)
            return
        for name in function.__code__.co_names:
            callee: Any = self._methods.get(name) or function.__globals__.get(name)
            if is_users_function(callee) and "hash" in callee.__code__.co_names and self._is_new((callee, "hash")):
                self.read_what_it_hashes(callee)

    def _read(self, function: Any, steps: list[dis.Instruction], code: types.CodeType | None) -> None:
        """`code` is the one whose variables they name, unless all of it is read."""
        steps = [each for each in steps if each.opname != "EXTENDED_ARG"]
        for step, after in zip(steps, [*(each.opname for each in steps[1:]), ""], strict=True):
            name, value = step.opname, step.argval
            if name == "LOAD_CONST" and type(value) is types.CodeType:
                self._read(function, [*dis.get_instructions(value)], None)
            elif name == "LOAD_CONST" and after != "CALL_KW":
                self.found.constants.append(value)
            elif name.startswith("FORMAT_"):
                self.found.constants.append(_TEXT)
            elif name == "LOAD_GLOBAL":
                self._read_name(value, function.__globals__.get(value, len))
            elif name in ("LOAD_ATTR", "LOAD_METHOD"):
                self.found.attributes.add(value)
                self._read_name(value, self._methods.get(value) or inspect.getattr_static(self._kind, value, len))
            elif "LOAD_FAST" in name or name == "LOAD_DEREF":
                for each in (variables := _as_tuple(value)):
                    has_a_dot = each == variables[-1] and after in ("LOAD_ATTR", "LOAD_METHOD")
                    self._read_variable(function, each, code, has_a_dot=has_a_dot)

    def _read_name(self, name: str, value: Any) -> None:
        self.found.takes_all_fields |= name == "__dict__"
        if name in _MAKE_TEXT:
            self.found.constants.append(_TEXT)
        elif name in _GIVE_THE_CLASS or (_is_a_users_class(value) and issubclass(self._kind, value)):
            self.found.takes_its_class = True
        elif is_users_function(value):
            if self._is_new(value):
                self._read(value, [*dis.get_instructions(value)], None)
        elif isinstance(value, str | bytes | tuple | frozenset | float | None):
            self.found.constants.append(value)

    def _read_variable(self, function: Any, name: str, code: types.CodeType | None, *, has_a_dot: bool) -> None:
        own = function.__code__
        if function in self._methods.values() and own.co_argcount and name == own.co_varnames[0]:
            self.found.takes_all_fields |= not has_a_dot
        elif code and self._is_new((code, name)):
            statements = [*_assignments(code, name)]
            if name in code.co_varnames[: code.co_argcount + code.co_kwonlyargcount] or not any(statements):
                self.found.parameters.add(name)
            for steps in statements:
                self._read(function, steps, code)

    def _is_new(self, key: Any) -> bool:
        is_new = key not in self._followed
        self._followed.add(key)
        return is_new


def _assignments(code: types.CodeType, name: str) -> Iterator[list[dis.Instruction]]:
    """The steps of each statement that assigns the variable, up to there."""
    steps, is_ended = list[dis.Instruction](), False
    for step in dis.get_instructions(code):
        if step.opname.startswith(("STORE_", "POP_TOP", "RAISE_")):
            if step.opname.startswith(("STORE_FAST", "STORE_DEREF")) and name in _as_tuple(step.argval):
                yield steps
            is_ended = True
        elif is_ended:
            steps, is_ended = [step], False
        else:
            steps.append(step)


def _is_a_users_class(value: Any) -> bool:
    return isinstance(value, type) and value.__module__.partition(".")[0] not in sys.stdlib_module_names


def _as_tuple(names: Any) -> tuple[str, ...]:
    return names if type(names) is tuple else (names,)
