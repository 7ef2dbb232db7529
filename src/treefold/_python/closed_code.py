"""Which code is *closed*: it acts only through the objects that it is given, and cannot tell tracers from values.

Instructions are listed by name, so one that a later Python adds makes code unproved, and never wrongly proved.
"""

import dis
import functools
from types import CodeType, FunctionType
from typing import NamedTuple

# Left out: imports, writes to globals, `try`, `with`, `match`, class bodies and all that is asynchronous.
_INSTRUCTIONS = frozenset(
    """BINARY_OP BINARY_SLICE BINARY_SUBSCR BUILD_CONST_KEY_MAP BUILD_LIST BUILD_MAP BUILD_SET BUILD_SLICE BUILD_STRING
    BUILD_TUPLE CALL CALL_FUNCTION_EX CALL_KW COMPARE_OP CONTAINS_OP CONVERT_VALUE COPY COPY_FREE_VARS DELETE_FAST
    DICT_MERGE DICT_UPDATE END_FOR EXTENDED_ARG FORMAT_SIMPLE FORMAT_VALUE GET_ITER KW_NAMES LIST_APPEND LIST_EXTEND
    LIST_TO_TUPLE LOAD_ASSERTION_ERROR LOAD_CLOSURE LOAD_COMMON_CONSTANT LOAD_CONST LOAD_DEREF LOAD_GLOBAL
    LOAD_SMALL_INT MAKE_CELL MAKE_FUNCTION MAP_ADD NOP NOT_TAKEN POP_ITER POP_TOP PRECALL PUSH_NULL RAISE_VARARGS
    RERAISE RESUME RETURN_CONST RETURN_GENERATOR RETURN_VALUE SET_ADD SET_FUNCTION_ATTRIBUTE STORE_SLICE STORE_SUBSCR
    SWAP TO_BOOL UNARY_INVERT UNARY_NEGATIVE UNARY_NOT UNPACK_EX UNPACK_SEQUENCE YIELD_VALUE""".split()  # noqa: SIM905
)
_JUMPS = ("JUMP_", "POP_JUMP_", "FOR_ITER")
_INTRINSICS = ("INTRINSIC_LIST_TO_TUPLE", "INTRINSIC_STOPITERATION_ERROR")
_NAMEDTUPLE_ATTRIBUTES = ("_asdict", "_fields", "_make", "_replace")


class Unproved(Exception):
    """Says what the code does that tracers cannot follow."""


class Closed(NamedTuple):
    globals: frozenset[str]
    names: frozenset[str]
    """The globals and attributes that it mentions."""


def is_open_attribute(name: str) -> bool:
    """Other attributes lead to frames, globals and the insides of tracers."""
    return not name.startswith(("_", "gi_")) or name in _NAMEDTUPLE_ATTRIBUTES


@functools.lru_cache(maxsize=256)
def closed(code: CodeType) -> Closed | None:
    names = set(code.co_names)
    used: set[str] = set()
    steps = list(dis.get_instructions(code))
    for index, step in enumerate(steps):
        name = step.opname
        if name in ("LOAD_ATTR", "LOAD_METHOD", "STORE_ATTR"):
            is_allowed = is_open_attribute(step.argval)
        elif name == "STORE_DEREF":
            is_allowed = step.argval not in code.co_freevars
        elif name == "CALL_INTRINSIC_1":
            is_allowed = step.argrepr in _INTRINSICS
        elif name == "IS_OP":  # Since 3.14, `tuple(x for ...)` first asks whether `tuple` is the usual one.
            other = steps[index - 1]
            is_constant = other.opname in ("LOAD_CONST", "LOAD_COMMON_CONSTANT") and not step.is_jump_target
            is_allowed = is_constant and other.argrepr in ("None", "tuple", "list")
        else:
            is_allowed = name in _INSTRUCTIONS or name.startswith(("LOAD_FAST", "STORE_FAST", *_JUMPS))
        if not is_allowed:
            return None
        if name == "LOAD_GLOBAL":
            used.add(step.argval)
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            if not (inner := closed(constant)):
                return None
            names, used = names | inner.names, used | inner.globals
    return Closed(frozenset(used), frozenset(names))


def body_of(op: object) -> tuple[bytes, tuple[str, ...]] | None:
    """The instructions and names of a function of two arguments. None for any other callable."""
    if type(op) is not FunctionType or op.__code__.co_argcount != 2 or op.__code__.co_kwonlyargcount:
        return None
    return op.__code__.co_code, op.__code__.co_names


def names_in_a_simple_body(op: FunctionType) -> tuple[str, ...] | None:
    """In the order of their use. None unless it takes two arguments, and has no closure, handler or nested code."""
    code, body = op.__code__, body_of(op)
    is_simple = not (code.co_freevars or code.co_exceptiontable or CodeType in map(type, code.co_consts))
    return body[1] if body and is_simple else None
