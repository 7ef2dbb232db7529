"""Copies of a user's functions and classes that can reach nothing but tracers, constants and each other."""

import collections
import contextlib
import dataclasses
import functools
import operator
from types import CellType, FunctionType, MemberDescriptorType, ModuleType, SimpleNamespace
from typing import Any

from treefold._engine.partials.operations import UFUNCS
from treefold._ops.proof import tracers
from treefold._ops.proof.tracers import LeafTracer, Tracer, refuse
from treefold._python.closed_code import Unproved, closed, is_open_attribute
from treefold._python.containers import BUILTIN_ATOMS, STANDARD_CONTAINERS, container_kind
from treefold._values.add import add

_OPERATORS = ("add", "iadd", "mul", "imul", "or_", "ior", "and_", "iand", "xor", "ixor")
_HARMLESS = (tuple, list, dict, set, collections.OrderedDict, enumerate, len, map, range, reversed, sorted, zip)
_NAMEDTUPLE = dict(vars(collections.namedtuple("_Sample", "field")))
_NEVER_CALLED = ("__annotate__", "__annotate_func__", "__class_getitem__", "__dict__", "__doc__", "__weakref__")


class _Forbidden:
    """An attribute of a user's class that has no copy."""

    __get__ = __set__ = refuse


class _SandboxedModule(Tracer):
    __slots__ = ("_module", "_sandbox")

    def __init__(self, module: ModuleType, sandbox: "Sandbox") -> None:
        self._module, self._sandbox = module, sandbox

    def __getattr__(self, name: str) -> Any:
        return self._sandbox.of(getattr(self._module, name))


def _isinstance(value: Any, classes: Any) -> bool:
    """The copies of a user's classes have lost their bases, so nothing is known about two different ones."""
    kinds = classes if type(classes) is tuple else (classes,)
    if not all(map(container_kind, kinds)):
        refuse()
    if type(value) in kinds:
        return True
    if type(value) is LeafTracer or type(value) in STANDARD_CONTAINERS or type(value) in BUILTIN_ATOMS or value is None:
        return isinstance(value, classes)
    is_known = container_kind(value.__class__) and all(kind in STANDARD_CONTAINERS for kind in kinds)
    return isinstance(value, classes) if is_known else refuse()


def _type(value: Any) -> type:
    return type(value) if container_kind(value.__class__) else refuse()


_KNOWN: dict[int, Any] = {
    id(real): copy
    for real, copy in [
        *((each, each) for each in (*_HARMLESS, add, dataclasses.replace)),
        *((getattr(operator, name), getattr(operator, name)) for name in _OPERATORS),
        *((each, tracers.function(name)) for name, each in UFUNCS.items()),
        *((each, tracers.function(each.__name__)) for each in (max, min)),
        (isinstance, _isinstance),
        (type, _type),
        (getattr, lambda value, name, /: getattr(value, name) if is_open_attribute(name) else refuse()),
        (setattr, lambda value, name, part, /: setattr(value, name, part) if is_open_attribute(name) else refuse()),
        (dataclasses.fields, lambda value: tuple(SimpleNamespace(name=f.name) for f in dataclasses.fields(value))),
    ]
}


class Sandbox:
    def __init__(self, known: dict[int, Any] = _KNOWN) -> None:
        """`known` has the copies of library functions, by the ids of those."""
        self._known = known
        self._made: dict[int, tuple[Any, Any]] = {}
        self.reads_shapes = False

    def of(self, real: Any) -> Any:
        """Raises `Unproved` if there can be none."""
        if real is None or type(real) in BUILTIN_ATOMS:
            return real
        if id(real) in self._known:
            return self._known[id(real)]
        if id(real) in self._made:
            return self._made[id(real)][1] or refuse()
        if type(real) is tuple:
            return tuple(map(self.of, real))
        if isinstance(real, ModuleType):
            return _SandboxedModule(real, self)
        if type(real) is functools.partial:
            options = {name: self.of(each) for name, each in real.keywords.items()}
            self._made[id(real)] = real, functools.partial(self.of(real.func), *self.of(real.args), **options)
            return self._made[id(real)][1]
        if type(real) is FunctionType:
            return self._function(real)
        return self._class(real) if type(real) is type else refuse()

    def _function(self, real: FunctionType) -> Any:
        """What has no copy is left undefined, so it matters only if the code gets that far."""
        code = real.__code__
        if not (facts := closed(code)):
            raise Unproved("its code does more than look up, call and loop")
        self.reads_shapes |= not {"shape", "getattr"}.isdisjoint(facts.names)
        cells = tuple(CellType() for _ in code.co_freevars)
        space: dict[str, Any] = {"__builtins__": {}}
        copy = FunctionType(code, space, closure=cells)
        self._made[id(real)] = real, None
        copy.__defaults__ = self.of(real.__defaults__)
        copy.__kwdefaults__ = {name: self.of(each) for name, each in (real.__kwdefaults__ or {}).items()}
        self._made[id(real)] = real, copy
        for name in facts.globals:
            with contextlib.suppress(Exception):
                space[name] = self.of(_look_up(name, real))
        for cell, theirs in zip(cells, real.__closure__ or (), strict=True):
            with contextlib.suppress(Exception):
                cell.cell_contents = self.of(theirs.cell_contents)
        return copy

    def _class(self, real: Any) -> type:
        """A dataclass or a namedtuple. Its methods are copied too, or else they raise."""
        is_tuple = issubclass(real, tuple)
        base: type
        if is_tuple and hasattr(real, "_fields"):
            fields, base = real._fields, collections.namedtuple(real.__name__, real._fields)
        elif issubclass(real, (tuple, list, dict)):
            refuse()
        elif dataclasses.is_dataclass(real) and all(field.init for field in dataclasses.fields(real)):
            fields, base = [field.name for field in dataclasses.fields(real)], object
        else:
            refuse()
        attributes: dict[str, Any] = {}
        for cls in reversed(real.__mro__[: -2 if is_tuple else -1]):
            generated = _NAMEDTUPLE if "_fields" in vars(cls) and is_tuple else ()
            attributes |= {name: each for name, each in vars(cls).items() if name not in generated}
        for name in fields:
            slot = attributes.pop(name, None)
            if hasattr(slot, "__get__") and type(slot) not in (MemberDescriptorType, type(_NAMEDTUPLE["field"])):
                refuse()
        if "__del__" in attributes:
            refuse()
        copy = type(real.__name__, (base,), {"__repr__": refuse, "__eq__": refuse})
        copy.__module__, copy.__qualname__ = real.__module__, real.__qualname__
        self._made[id(real)] = real, copy
        for name, each in attributes.items():
            if name in ("__dataclass_fields__", "__dataclass_params__"):
                setattr(copy, name, each)
            elif name not in _NEVER_CALLED and (not name.startswith("__") or each is None or _is_method(each)):
                setattr(copy, name, self._method(name, each))
        return copy

    def _method(self, name: str, real: Any) -> Any:
        forbidden = refuse if name.startswith("__") else _Forbidden()  # `==` may ignore a lookup that raises.
        try:
            if type(real) in (classmethod, staticmethod):
                return type(real)(self.of(real.__func__))
            if type(real) is not FunctionType:
                refuse()
            if not real.__code__.co_qualname.startswith("__create_fn__."):
                return self.of(real)
        except Unproved:
            return forbidden
        # `dataclasses` wrote it.
        return {"__init__": _with_every_argument(real), "__setattr__": real}.get(name, forbidden)


def _look_up(name: str, function: Any) -> Any:
    try:
        return function.__globals__[name]
    except KeyError:
        return function.__builtins__[name]


def _is_method(attribute: Any) -> bool:
    return callable(attribute) or hasattr(attribute, "__get__")


def _with_every_argument(function: FunctionType) -> Any:
    """A default is an object of the user's, or made by their code."""
    count = function.__code__.co_argcount + function.__code__.co_kwonlyargcount
    return lambda *args, **options: function(*args, **options) if len(args) + len(options) == count else refuse()
