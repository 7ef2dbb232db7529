"""All that is known of a job's `op`: at sight, or by a proof for each structure of value.

For `lambda a, b: (a[0] + b[0], np.maximum(a[1], b[1]))` on pairs of a float and an array, that is "+" and "maximum".
"""

import functools
from collections.abc import Callable
from math import prod
from typing import Any

import numpy as np

from treefold._ops.known_ops import recognise
from treefold._ops.proof.prove import Prover
from treefold._partials.flat import Flattened, NotFlat
from treefold._partials.operations import Operation
from treefold._python.closed_code import Unproved
from treefold._python.containers import Kind, container_kind, flatten, summed_kind
from treefold._values.elementwise import elementwise
from treefold._values.operators import ELEMENTWISE, IN_PLACE_ADD, LEAFWISE_ADD
from treefold._values.window import Window

_UNKNOWN = "op is not known to be elementwise"
_KEPT_PROOFS = 16


class OpPlan:
    def __init__(self, op: Callable[[Any, Any], Any]) -> None:
        self.op = op
        self.name, self.gathering, self.stack = recognise(op)
        self._for_chunks = op.op if type(op) is elementwise else None
        self._proofs: dict[object, list[Operation] | str] = {}
        self._unproved = 0
        """How many values it has been shown before the first proof."""
        self.is_leafwise_add = self.name == LEAFWISE_ADD

    def kinds(self, value: Any) -> Callable[[type], Kind | None]:
        """Which classes in this value are containers."""
        if self._is_listed(value):
            return summed_kind if self.name == LEAFWISE_ADD else _no_kind
        if not (container_kind(value.__class__) or type(value) in (np.ndarray, Window)):
            raise NotFlat(f"{_UNKNOWN} for a {type(value).__name__}")
        if isinstance(self._prover, str):
            raise NotFlat(self._prover)
        if not any(isinstance(proof, list) for proof in self._proofs.values()):
            self._unproved += 1
            # Walking large values in vain is slow.
            if self._unproved > _KEPT_PROOFS and self._unproved.bit_count() > 1:
                raise NotFlat(f"{_UNKNOWN} for these partial results")
        return container_kind

    def operations(self, value: Any, leaves: list[Any]) -> list[Operation]:
        """One for each of the value's arrays and scalars, which come depth first."""
        if self._for_chunks:
            return [self._proved(_chunk_of(leaf), any_shape=True)[0] for leaf in leaves]
        if not (self.name and self._is_listed(value)):
            return self._proved(value)
        for_arrays = Operation(ELEMENTWISE[self.name].ufunc.__name__, in_place=self.name == IN_PLACE_ADD)
        return [for_arrays if type(leaf) in (np.ndarray, Window) else Operation("+") for leaf in leaves]

    def uses_plus(self, value: Any) -> bool:
        return self.name in ("operator.add", IN_PLACE_ADD, LEAFWISE_ADD) and self._is_listed(value)

    def explains(self, value: Any) -> bool:
        """Whether `op` is proved to apply only associative operations to values like this."""
        try:
            return not self._is_listed(value) and bool(Flattened(value, self).operations)
        except (NotFlat, RecursionError):
            return False

    def _is_listed(self, value: Any) -> bool:
        """A listed operator needs a proof only where it calls a container's own `+`."""
        cls = value.__class__
        return bool(self.name) and (bool(summed_kind(cls)) or not container_kind(cls))

    @functools.cached_property
    def _prover(self) -> Prover | str:
        try:
            return Prover(self._for_chunks or self.op)
        except Unproved as reason:
            return f"{_UNKNOWN}: {reason}"

    def _proved(self, pattern: Any, *, any_shape: bool = False) -> list[Operation]:
        assert isinstance(self._prover, Prover)
        key = _describe(pattern), any_shape
        if (proof := self._proofs.pop(key, None)) is None:
            try:
                proof = self._prover.operations(pattern, any_shape=any_shape)
            except Unproved as reason:
                proof = f"{_UNKNOWN}: {reason}"
        self._proofs[key] = proof
        if len(self._proofs) > _KEPT_PROOFS:
            del self._proofs[next(iter(self._proofs))]
        if isinstance(proof, str):
            raise NotFlat(proof)
        return proof


def _no_kind(_: type) -> None:
    return None


def _chunk_of(leaf: Any) -> Any:
    return np.empty(min(prod(leaf.shape), 2), leaf.dtype) if type(leaf) in (np.ndarray, Window) else leaf


def _describe(pattern: Any) -> object:
    """All that a proof depends on."""
    seen, classes = set[int](), list[type]()

    def note(part: Any, *_: Any) -> None:
        if id(part) in seen and not (type(part) is tuple and not part):
            raise NotFlat("a partial result holds one object twice, which op might change twice")
        seen.add(id(part))
        classes.append(type(part))

    def describe_leaf(leaf: Any) -> str:
        if type(leaf) not in (np.ndarray, Window):
            classes.append(type(leaf))
            return "scalar"
        note(leaf)
        return f"{leaf.dtype.char} {leaf.shape} {type(leaf) is Window or leaf.flags.c_contiguous}"

    return repr(flatten(pattern, describe_leaf, note)), *classes
