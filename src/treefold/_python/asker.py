"""What the code that has called a wrapper is doing."""

import dis
import functools
import sys
import traceback
import types
from collections.abc import Container
from typing import NamedTuple

from treefold._python.mentions import all_code, mentions

_IDLE_STEPS = frozenset({"PRECALL", "NOT_TAKEN", "TO_BOOL", "EXTENDED_ARG", "NOP"})
_ENDS_OF_A_TEST = ("POP_", "JUMP", "STORE", "RETURN")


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

    def only_decides_to_set(self, name: str) -> bool:
        """It is at `if name in environ: del environ[name]` or `if environ.get(name) != x: environ[name] = x`.

        With no more to the statement, the variable ends the same whatever the look finds.
        """
        key, test, body, _, is_for_truth = _if_at(self.code, self.step)
        is_a_deletion = test == (("CONTAINS_OP", 0),)
        if not (is_for_truth and body and (is_a_deletion or (key == name and test[-1] == ("COMPARE_OP", "!=")))):
            return False
        value, write = test[1:-1], "DELETE_SUBSCR" if is_a_deletion else "STORE_SUBSCR"
        rest = [argument for _, argument in body[len(value) : -1]]
        is_the_variable = rest in (["os", "environ", name], ["environ", name])
        return is_the_variable and body[: len(value)] == value and body[-1][0] == write

    def is_in_its_block(self) -> bool:
        """Whether this thread now runs the block of the `if` whose test it was at."""
        offsets = _if_at(self.code, self.step).offsets
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        return bool(offsets) and any(each.f_code is self.code and each.f_lasti in offsets for each in frames)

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


class _If(NamedTuple):
    """Its steps are pairs of a name and an argument."""

    key: object = None
    """What was loaded last before the look."""
    test: tuple[tuple[str, object], ...] = ()
    """From the look on."""
    body: tuple[tuple[str, object], ...] = ()
    offsets: range = range(0)
    """Of what the test decides on: the body, or the rest of the function if the body only leaves it."""
    is_for_truth: bool = False


@functools.lru_cache(maxsize=256)
def _if_at(code: types.CodeType, offset: int) -> _If:
    """The `if` whose test has this step."""
    steps = [each for each in dis.get_instructions(code) if each.opname not in _IDLE_STEPS]
    look = sum(each.offset <= offset for each in steps) - 1
    at = next((at for at in range(look, len(steps)) if steps[at].opname.startswith(_ENDS_OF_A_TEST)), look)
    if not (jump := steps[at]).opname.startswith("POP_JUMP"):
        return _If()
    test = tuple((each.opname, each.argval) for each in steps[look:at])
    body = tuple((each.opname, each.argval) for each in steps[at + 1 :] if each.offset < jump.argval)
    only_leaves = len(body) in (1, 2) and body[-1][0].startswith("RETURN")
    offsets = range(jump.offset, len(code.co_code) if only_leaves else jump.argval)
    return _If(steps[look - 1].argval, test, body, offsets, jump.opname.endswith("IF_FALSE"))


@functools.lru_cache(maxsize=256)
def _step_after(code: types.CodeType, offset: int) -> str:
    return next((each.opname for each in dis.get_instructions(code) if each.offset > offset), "")
