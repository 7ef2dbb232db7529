"""Which fields a class works out from its others, to answer a question."""

import dis
import functools
import inspect
import itertools
import types

from treefold._python.mentions import all_code, mentions, names_in

_STORE_ATTR = dis.opmap["STORE_ATTR"]


@functools.lru_cache(maxsize=1024)
def derived_fields(kind: type) -> frozenset[str]:
    """Those that a method which returns an answer assigns, and that no method which needs an argument does."""
    derived = frozenset[str]().union(*(_derived_by(each.__code__) for each in _methods(kind)))
    return derived.difference(*(mentions(code).assigned for code in _givers(kind) if _names_any(code, derived)))


@functools.lru_cache(maxsize=16384)
def _derived_by(code: types.CodeType) -> frozenset[str]:
    """Hundreds of classes may inherit a method, and to read it takes milliseconds."""
    steps = [*dis.get_instructions(code)] if _STORE_ATTR in code.co_code[::2] else []
    return frozenset(_assigned_to_self(code, steps) if _returns_an_answer(code, steps) else ())


@functools.lru_cache(maxsize=1024)
def given_fields(kind: type) -> frozenset[str]:
    """Those that a method which needs an argument assigns."""
    return frozenset().union(*(mentions(code).assigned for code in _givers(kind)))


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


def _givers(kind: type) -> list[types.CodeType]:
    return [each.__code__ for each in _methods(kind) if _needs_an_argument(each) or each.__name__ == "__next__"]


def _names_any(code: types.CodeType, names: frozenset[str]) -> bool:
    """It spares `dis`, which takes a tenth of a second for a DataFrame's methods."""
    return any(names.intersection(each.co_names + each.co_cellvars + each.co_freevars) for each in all_code(code))


def _assigned_to_self(code: types.CodeType, steps: list[dis.Instruction]) -> set[str]:
    """From Python 3.13 on, one step may load two variables."""
    pairs = itertools.pairwise(each for each in steps if each.opname != "EXTENDED_ARG")
    stores = ((step.argval, following.argval) for step, following in pairs if following.opname == "STORE_ATTR")
    return {
        name for owner, name in stores if (owner[-1:] if type(owner) is tuple else (owner,)) == code.co_varnames[:1]
    }


def _needs_an_argument(function: types.FunctionType) -> bool:
    code, defaults = function.__code__, [*(function.__defaults__ or ()), *(function.__kwdefaults__ or ())]
    return code.co_argcount + code.co_kwonlyargcount > 1 + len(defaults)


def _returns_an_answer(code: types.CodeType, steps: list[dis.Instruction]) -> bool:
    """A method that is called for its effect returns nothing, or its object."""
    returned = [step.argval for step, following in itertools.pairwise(steps) if following.opname == "RETURN_VALUE"]
    return any(each not in (None, *code.co_varnames[:1]) for each in returned)
