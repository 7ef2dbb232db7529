"""What the code that has called a wrapper is doing."""

import sys
import types
from collections.abc import Container
from typing import NamedTuple

from treefold._python.mentions import all_code, mentions


class Asker(NamedTuple):
    code: types.CodeType

    def may_assign(self, attribute: str, function: str) -> bool:
        """`function` is a qualified name."""
        facts = mentions(self.code)
        has_the_value = function in {*facts.names, *(each.co_qualname for each in all_code(self.code))}
        return has_the_value and (attribute in facts.assigned or "setattr" in facts.globals)


def asker_outside(modules: Container[str]) -> Asker:
    """The nearest caller in any other module."""
    frame = sys._getframe(1)
    while frame.f_back and frame.f_globals.get("__name__") in modules:
        frame = frame.f_back
    return Asker(frame.f_code)
