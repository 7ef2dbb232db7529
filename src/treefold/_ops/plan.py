"""All that is known of a job's `op`: at sight, or by a proof for each structure of value.

For `lambda a, b: (a[0] + b[0], np.maximum(a[1], b[1]))` on pairs of a float and an array, that is "+" and "maximum".
"""

import functools
import operator
from collections.abc import Sequence
from math import prod
from typing import Any

import numpy as np

from treefold._engine.partials.axis_orders import AxisOrders
from treefold._engine.partials.flat import Flattened, NotFlat
from treefold._engine.partials.operations import Operation
from treefold._ops.known_ops import recognise
from treefold._ops.proof.formula import formula_of
from treefold._ops.proof.prove import Prover
from treefold._ops.trial import LARGEST_TRIAL_BYTES, is_all_zeros
from treefold._python.closed_code import Unproved
from treefold._python.containers import Skeleton, container_kind, summed_kind
from treefold._python.objects import is_larger
from treefold._values.add import ADD, add, combine
from treefold._values.elementwise import by_chunks, elementwise
from treefold._values.in_place import Op, apply_in_place
from treefold._values.views import sharing_groups
from treefold._values.window import Window

_UNKNOWN = "op is not known to be elementwise"
_KEPT_PROOFS = 16
_ARRAYS = (np.ndarray, Window)


class OpPlan:
    def __init__(self, op: Op) -> None:
        self.listed, self.gathering, self.stack = recognise(op)
        self.is_leafwise_add = op is add
        self.axis_orders = AxisOrders()
        self.is_a_sum = self.listed in (add, operator.add, operator.iadd, np.add)
        self.on_owned: Op = functools.partial(apply_in_place, self.listed) if self.listed else op
        """`op`, for operands that nothing else uses."""
        self._to_prove, self._is_chunked = op, type(op) is elementwise
        if op is add:
            self.on_owned = functools.partial(combine, ADD, True)
        elif type(op) is elementwise:
            self.on_owned, self._to_prove = functools.partial(combine, by_chunks(op.op), True), op.op
        self._proofs: dict[object, list[Operation] | str] = {}
        self._formulas: dict[str, str] = {}
        self._unproved = 0
        """How many values it has been shown before the first proof."""

    def flatten(self, value: Any) -> tuple[Flattened, list[Operation]]:
        """The value's arrays and scalars, and what `op` does to each. Raises `NotFlat` if that is not known."""
        if self._needs_a_proof(value):
            parts, operations = self._flatten_by_proof(value)
            # A formula may not be associative. Workers try that on small values, and where zeros meet others.
            is_untried = any(each.is_formula for each in operations)
            if is_untried and (not is_larger(value, LARGEST_TRIAL_BYTES) or is_all_zeros(value)):
                raise NotFlat("a partial result is small or all zeros, so workers apply op to it")
            return parts, operations
        ufunc = self.listed if isinstance(self.listed, np.ufunc) else None
        parts = Flattened(value, summed_kind if self.is_leafwise_add else lambda _: None, takes_tensors=not ufunc)
        for_arrays = Operation((ufunc or np.add).__name__, in_place=self.listed is operator.iadd)
        return parts, [for_arrays if type(leaf) in _ARRAYS else Operation("+") for leaf in parts.leaves]

    def explains(self, value: Any) -> bool:
        """Whether `op` is proved to apply only associative operations to values like this."""
        try:
            return self._needs_a_proof(value) and not any(each.is_formula for each in self._flatten_by_proof(value)[1])
        except (NotFlat, RecursionError):
            return False

    def _needs_a_proof(self, value: Any) -> bool:
        """A listed operator needs one only where it calls a container's own `+`."""
        return not self.listed or container_kind(value.__class__) != summed_kind(value.__class__)

    def _flatten_by_proof(self, value: Any) -> tuple[Flattened, list[Operation]]:
        if not (container_kind(value.__class__) or type(value) in _ARRAYS):
            raise NotFlat(f"{_UNKNOWN} for a {type(value).__name__}")
        if isinstance(prover := self._prover, str):
            raise NotFlat(prover)
        if not (any(isinstance(proof, list) for proof in self._proofs.values()) or any(self._formulas.values())):
            self._unproved += 1
            # Walking large values in vain is slow.
            if self._unproved > _KEPT_PROOFS and self._unproved.bit_count() > 1:
                raise NotFlat(f"{_UNKNOWN} for these partial results")
        parts = Flattened(value, container_kind)
        if self._is_chunked:
            return parts, [self._on_chunks_of(prover, leaf) for leaf in parts.leaves]
        if parts.has_repeats or sharing_groups([leaf for leaf in parts.leaves if type(leaf) is np.ndarray]):
            raise NotFlat("a partial result holds one object twice, which op might change twice")
        return parts, self._proved(prover, parts.skeleton, parts.leaves, parts.classes)

    def _on_chunks_of(self, prover: Prover, leaf: Any) -> Operation:
        try:
            return self._proved(prover, "leaf", [_chunk_of(leaf)])[0]
        except NotFlat:
            if type(leaf) is np.ndarray and leaf.size > 1 and (formula := self._formula_for(leaf.dtype)):
                return Operation(formula)
            raise

    def _formula_for(self, dtype: np.dtype[Any]) -> str:
        if dtype.char not in self._formulas:
            try:
                self._formulas[dtype.char] = formula_of(self._to_prove, dtype)
            except Unproved:
                self._formulas[dtype.char] = ""
        return self._formulas[dtype.char]

    @functools.cached_property
    def _prover(self) -> Prover | str:
        try:
            return Prover(self._to_prove, any_shape=self._is_chunked)
        except Unproved as reason:
            return f"{_UNKNOWN}: {reason}"

    def _proved(
        self, prover: Prover, skeleton: Skeleton, leaves: list[Any], classes: Sequence[type] = ()
    ) -> list[Operation]:
        key = repr(skeleton), *classes, *map(_describe, leaves)  # This is all that a proof depends on.
        if (proof := self._proofs.pop(key, None)) is None:
            try:
                proof = prover.operations(skeleton, leaves)
            except Unproved as reason:
                proof = f"{_UNKNOWN}: {reason}"
        self._proofs[key] = proof
        if len(self._proofs) > _KEPT_PROOFS:
            del self._proofs[next(iter(self._proofs))]
        if isinstance(proof, str):
            raise NotFlat(proof)
        return proof


def _chunk_of(leaf: Any) -> Any:
    return np.empty(min(prod(leaf.shape), 2), leaf.dtype) if type(leaf) in _ARRAYS else leaf


def _describe(leaf: Any) -> object:
    if type(leaf) not in _ARRAYS:
        return type(leaf)
    return type(leaf), leaf.dtype.char, leaf.shape, type(leaf) is Window or leaf.flags.c_contiguous
