"""What the code that has called a wrapper is doing."""

import dis
import functools
import sys
import types
from collections.abc import Container
from typing import NamedTuple

from treefold._python.mentions import all_code, mentions


class Asker(NamedTuple):
    module: str
    code: types.CodeType
    step: int
    called: str
    """The name of the function that it has called."""

    def spells_out(self, value: object) -> bool:
        return isinstance(value, str | None) and value in self.code.co_consts

    def drops_the_result(self) -> bool:
        return _step_after(self.code, self.step) == "POP_TOP"

    def may_assign(self, attribute: str, function: str) -> bool:
        """`function` is a qualified name."""
        facts = mentions(self.code)
        has_the_value = function in {*facts.names, *(each.co_qualname for each in all_code(self.code))}
        return has_the_value and (attribute in facts.assigned or "setattr" in facts.globals)


def asker_outside(modules: Container[str]) -> Asker:
    """The nearest caller in any other module."""
    frame, called = sys._getframe(1), ""
    while frame.f_back and frame.f_globals.get("__name__") in modules:
        frame, called = frame.f_back, frame.f_code.co_name
    return Asker(str(frame.f_globals.get("__name__")), frame.f_code, frame.f_lasti, called)


@functools.lru_cache(maxsize=256)
def _step_after(code: types.CodeType, offset: int) -> str:
    return next((each.opname for each in dis.get_instructions(code) if each.offset > offset), "")
