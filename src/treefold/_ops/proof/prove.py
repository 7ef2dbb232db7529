"""Runs the twin of `op` on stand-ins in the shape of a value, and reads off what it did to each part.

The run follows the one path that `op` takes for all operands of that shape, since nothing else can steer it.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._ops.proof.sandbox import Twins
from treefold._ops.proof.tracers import LEFT, RIGHT, Number, refuse
from treefold._partials.operations import Operation
from treefold._python.closed_code import Unproved
from treefold._python.containers import STANDARD_CONTAINERS, build, container_kind, take_apart


class Prover:
    def __init__(self, op: Callable[[Any, Any], Any]) -> None:
        """Raises `Unproved` if no value could do."""
        self._twins = Twins()
        self._op = self._twins.of(op)

    def operations(self, pattern: Any, *, any_shape: bool = False) -> list[Operation]:
        """What `op` does to each array and scalar, depth first, if its result has the same pattern. Or `Unproved`."""
        operations: list[Operation] = []

        def stand_in(part: Any, side: str, numbers: list[Number]) -> Any:
            if part is None:
                return None
            if kind := container_kind(part.__class__):
                names, children = take_apart(part, kind)
                return build(self._class_for(part), names, [stand_in(child, side, numbers) for child in children])
            numbers.append(Number(len(numbers), part, side))
            return numbers[-1]

        def matches(part: Any, result: Any) -> bool:
            if part is None:
                return result is None
            if kind := container_kind(part.__class__):
                if type(result) is not self._class_for(part):
                    return False
                (names, children), (their_names, theirs) = take_apart(part, kind), take_apart(result, kind)
                has_more = not set(getattr(result, "__dict__", ())) <= set(names)
                return repr(names) == repr(their_names) and not has_more and all(map(matches, children, theirs))
            if type(result) is not Number or result._place != len(operations) or type(result._holds) is str:
                return False
            operations.append(result._holds)  # type: ignore[arg-type]
            return True

        try:
            with np.errstate(all="ignore"):
                is_proved = matches(pattern, self._op(stand_in(pattern, LEFT, []), stand_in(pattern, RIGHT, [])))
        except Unproved:
            raise
        except Exception:
            refuse()
        if not is_proved or (any_shape and self._twins.reads_shapes):
            refuse()
        return operations

    def _class_for(self, container: Any) -> Any:
        return type(container) if type(container) in STANDARD_CONTAINERS else self._twins.of(type(container))
