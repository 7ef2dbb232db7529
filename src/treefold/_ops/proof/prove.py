"""Runs a sandboxed copy of `op` on tracers in the shape of a value, and reads off what it did to each part.

The run follows the one path that `op` takes for all operands of that shape, since nothing else can steer it.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from treefold._engine.partials.operations import Operation
from treefold._ops.proof.sandbox import Sandbox
from treefold._ops.proof.tracers import LEFT, RIGHT, LeafTracer, refuse
from treefold._python.closed_code import Unproved
from treefold._python.containers import STANDARD_CONTAINERS, Kind, Skeleton, flatten, unflatten


class Prover:
    def __init__(self, op: Callable[[Any, Any], Any], *, any_shape: bool) -> None:
        """Raises `Unproved` if no value could do. With `any_shape`, a proof must hold for other shapes too."""
        self._sandbox, self._any_shape = Sandbox(), any_shape
        self._op = self._sandbox.of(op)

    def operations(self, skeleton: Skeleton, leaves: list[Any]) -> list[Operation]:
        """What `op` does to each leaf, if its result has the same skeleton. Or `Unproved`."""
        try:
            left, right = self._operand(skeleton, leaves, LEFT), self._operand(skeleton, leaves, RIGHT)
            wanted, _ = _flattened(left)
            with np.errstate(all="ignore"):
                found, results = _flattened(self._op(left, right))
            is_alike = found == wanted and repr(found) == repr(wanted)  # The keys 1 and 1.0 are equal.
        except Unproved:
            raise
        except Exception:
            refuse()
        if not is_alike or (self._any_shape and self._sandbox.reads_shapes):
            refuse()
        return [_operation_at(place, result) for place, result in enumerate(results)]

    def _operand(self, skeleton: Skeleton, leaves: list[Any], which: str) -> Any:
        tracers = (LeafTracer(place, leaf, which) for place, leaf in enumerate(leaves))
        return unflatten(skeleton, lambda _: next(tracers), self._class_for)

    def _class_for(self, cls: type) -> Any:
        return cls if cls in STANDARD_CONTAINERS else self._sandbox.of(cls)


def _flattened(value: Any) -> tuple[Skeleton, list[Any]]:
    leaves: list[Any] = []

    def take_leaf(leaf: Any) -> str | None:
        if leaf is None:
            return None
        leaves.append(leaf)
        return "leaf"

    def check(container: Any, _: Kind, keys: list[Any]) -> None:
        if type(container) is not container.__class__ or not set(getattr(container, "__dict__", ())) <= set(keys):
            refuse()

    return flatten(value, take_leaf, check), leaves


def _operation_at(place: int, result: Any) -> Operation:
    is_in_place = type(result) is LeafTracer and result._place == place
    return result._holds if is_in_place and isinstance(result._holds, Operation) else refuse()
