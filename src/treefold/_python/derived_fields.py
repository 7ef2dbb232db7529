"""Which fields a class works out from its others, to answer a question."""

import dis
import functools
import inspect
import itertools
import types

from treefold._python.mentions import mentions, names_in


@functools.lru_cache(maxsize=1024)
def derived_fields(kind: type) -> frozenset[str]:
    """Those that a method which returns an answer assigns, and that no method which needs an argument does."""
    return frozenset().union(*(_derived_by(each.__code__) for each in _methods(kind))) - given_fields(kind)


@functools.lru_cache(maxsize=16384)
def _derived_by(code: types.CodeType) -> frozenset[str]:
    """Hundreds of classes may inherit a method, and to read it takes milliseconds."""
    return frozenset(_assigned_to_self(code) if mentions(code).assigned and _returns_an_answer(code) else ())


@functools.lru_cache(maxsize=1024)
def given_fields(kind: type) -> frozenset[str]:
    """Those that a method which needs an argument assigns."""
    givers = (each for each in _methods(kind) if _needs_an_argument(each) or each.__name__ == "__next__")
    return frozenset().union(*(mentions(each.__code__).assigned for each in givers))


@functools.lru_cache(maxsize=1024)
def settable_fields(kind: type) -> frozenset[str]:
    """The private ones behind a property that has a setter, unless a method that needs no argument fills them."""
    members = {name: each for base in reversed(kind.__mro__) for name, each in vars(base).items()}
    settable = {f"_{name}" for name, each in members.items() if type(each) is property and each.fset}
    for function in _methods(kind) if settable else ():
        if not _needs_an_argument(function):
            settable -= {each for name in mentions(function.__code__).assigned for each in (name, f"_{name}")}
    return frozenset(settable)


@functools.lru_cache(maxsize=1024)
def known_names(kind: type) -> frozenset[str]:
    """Those that the class has, or that its code mentions."""
    used = (names_in(function.__code__) for function in _methods(kind, but=""))
    return frozenset().union(*used, *map(vars, kind.__mro__))


def _methods(kind: type, but: str = "__init__") -> list[types.FunctionType]:
    members = (each for base in kind.__mro__ for name, each in vars(base).items() if name != but)
    functions = (each.fget if type(each) is property else each for each in members)
    unwrapped = (inspect.unwrap(each) for each in functions if type(each) is types.FunctionType)
    return [each for each in unwrapped if type(each) is types.FunctionType]


def _assigned_to_self(code: types.CodeType) -> set[str]:
    """From Python 3.13 on, one step may load two variables."""
    steps = itertools.pairwise(each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG")
    stores = ((step.argval, following.argval) for step, following in steps if following.opname == "STORE_ATTR")
    return {
        name for owner, name in stores if (owner[-1:] if type(owner) is tuple else (owner,)) == code.co_varnames[:1]
    }


def _needs_an_argument(function: types.FunctionType) -> bool:
    code, defaults = function.__code__, [*(function.__defaults__ or ()), *(function.__kwdefaults__ or ())]
    return code.co_argcount + code.co_kwonlyargcount > 1 + len(defaults)


def _returns_an_answer(code: types.CodeType) -> bool:
    """A method that is called for its effect returns nothing, or its object."""
    steps = itertools.pairwise(dis.get_instructions(code))
    returned = [step.argval for step, following in steps if following.opname == "RETURN_VALUE"]
    return any(each not in (None, *code.co_varnames[:1]) for each in returned)
