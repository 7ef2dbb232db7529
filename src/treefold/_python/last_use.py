"""Recognises `return Window(patch, ...)` as the last act of `fn` and its wrappers, where nothing else has the patch.

A copy of the patch would then protect it from nobody, and costs as much as adding it. The fold still proves the
Window private once `fn` has returned, and copies it if it is not.
"""

import dis
import sys
import weakref
from functools import lru_cache
from types import CodeType
from typing import Any, Self

FOLDS: set[CodeType] = set()
"""The functions that make whatever their callee returns private before anything else runs."""
_HAS_GIL = "t" not in getattr(sys, "abiflags", "t")  # Windows does not say
_IS_TESTED = sys.implementation.name == "cpython" and sys.version_info < (3, 16) and _HAS_GIL
"""A wrong count would corrupt data, so on any other Python the patch is copied."""
count_references = sys.getrefcount
"""The constructor must call this itself and first, as `_Sample` does, or the counts could not be compared."""
_ONLY_PACKING = ("LOAD_FAST", "LOAD_CONST", "LOAD_SMALL_INT", "BUILD_TUPLE", "BUILD_MAP", "BUILD_CONST_KEY_MAP", "NOP")


def is_last_use(data: Any, references: int) -> bool:
    """For a constructor of three arguments, which has counted the references to `data` on entry."""
    if not _IS_TESTED or weakref.getweakrefcount(data):
        return False
    caller = sys._getframe(2)
    above = caller.f_back
    while above and above.f_code not in FOLDS and _returns_next(above.f_code, above.f_lasti):
        above = above.f_back
    if not (above and above.f_code in FOLDS):
        return False
    unnamed, named = _most_references(caller.f_code, caller.f_lasti)
    if references <= unnamed or references > named:
        return references <= unnamed
    # A closure's variable outlives the call.
    own = {*caller.f_code.co_varnames} - {*caller.f_code.co_cellvars}
    return any(each is data for name, each in caller.f_locals.items() if name in own)


@lru_cache(maxsize=64)
def _most_references(code: CodeType, offset: int) -> tuple[int, int]:
    """To an argument of this call that nothing else holds, and to one that a local variable does.

    They differ between Pythons, so they are tried out. Both are 0 unless the function returns straight after.
    """
    steps, at = _steps(code, offset)
    if steps[at].opname not in ("CALL", "CALL_KW") or steps[at].arg != 3 or not _returns_next(code, offset):
        return 0, 0
    named = object()
    if steps[at].opname == "CALL_KW" or any(step.opname == "KW_NAMES" for step in steps[at - 2 : at]):
        return _Sample(object(), other=0).references, _Sample(named, other=0).references
    return _Sample(object(), 0).references, _Sample(named, 0).references


@lru_cache(maxsize=64)
def _returns_next(code: CodeType, offset: int) -> bool:
    """Whether the step at `offset` is a call, after which no other code runs before the function returns."""
    steps, at = _steps(code, offset)
    if steps[at].opname not in ("CALL", "CALL_KW", "CALL_FUNCTION_EX"):
        return False
    resumes_at = 0
    for step in steps[at + 1 :]:
        if step.offset < resumes_at or step.opname.startswith(_ONLY_PACKING):
            continue
        if step.opname != "JUMP_FORWARD":  # One follows the first branch of `return a if condition else b`.
            return step.opname == "RETURN_VALUE"
        resumes_at = step.argval
    return False


def _steps(code: CodeType, offset: int) -> tuple[list[dis.Instruction], int]:
    """All of them, and which is at `offset`."""
    steps = list(dis.get_instructions(code))
    return steps, max(number for number, step in enumerate(steps) if step.offset <= offset)


class _Sample:
    def __new__(cls, *_: Any, **__: Any) -> Self:  # Window has one too, and it changes how Python makes the call.
        return object.__new__(cls)

    def __init__(self, data: object, other: object) -> None:
        self.references = count_references(data)
