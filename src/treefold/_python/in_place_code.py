"""Whether a function's own code adds to one of its arguments."""

import dis
import inspect
import itertools
from typing import Any


def adds_to_argument(function: Any, place: int) -> bool:
    """As `x += y` and `x[i] -= y` do. False if it ever gives that name to something else."""
    try:
        name = [*inspect.signature(function).parameters][place]
        steps = [*dis.get_instructions(getattr(function, "func", function).__code__)]
    except (AttributeError, IndexError, TypeError, ValueError):
        return False

    def begins(step: dis.Instruction) -> object:
        return step.positions and (step.positions.lineno, step.positions.col_offset)

    def is_a_sum(step: dis.Instruction) -> bool:
        return step.opname == "BINARY_OP" and step.argrepr in ("+=", "-=")

    def does(step: dis.Instruction, verb: str) -> bool:
        """Since Python 3.13, one step may load or store two variables."""
        names = step.argval if type(step.argval) is tuple else (step.argval,)
        return step.opname.startswith((f"{verb}_FAST", f"{verb}_DEREF")) and name in names

    if any(does(step, "STORE") and not is_a_sum(before) for before, step in itertools.pairwise(steps)):
        return False
    loads = {begins(step) for step in steps if does(step, "LOAD") and step.argrepr.split(",")[0] == name}
    return any(is_a_sum(step) and begins(step) in loads for step in steps)
