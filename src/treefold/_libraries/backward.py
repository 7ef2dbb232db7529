"""The steps of differentiating a call that only torch can take."""

import contextlib
import sys
from collections.abc import Iterator, Sequence
from typing import Any

from treefold._libraries import autograd
from treefold._libraries.torch import get_torch, is_tensor


def is_recording() -> bool:
    return bool(getattr(sys.modules.get("torch"), "is_grad_enabled", bool)())


def settings_now() -> tuple[Any, ...]:
    return get_torch(sys.modules["torch"])


def unit_seed() -> Any:
    return sys.modules["torch"].ones(())


def is_equal(value: Any, tensor: Any) -> bool:
    is_alike = is_tensor(value) and (value.shape, value.dtype) == (tensor.shape, tensor.dtype)
    return bool(is_alike and sys.modules["torch"].allclose(value, tensor, rtol=0, atol=0, equal_nan=True))


def gradients_of(terms: list[Any], seeds: list[Any], tensors: list[Any]) -> list[Any]:
    """Each as if the other tensors were constant, or None if no term depends on it."""
    if not terms:
        return [None] * len(tensors)
    with _ending_at(tensors):
        # In the caller's own process the graph may lead into the caller's, which has to stay.
        gradients = sys.modules["torch"].autograd.grad(
            terms, tensors, [*map(seed_of, terms, seeds)], retain_graph=True, allow_unused=True
        )
    return [each if each is None or each.is_sparse else each.contiguous() for each in gradients]


def seed_of(term: Any, seed: Any) -> Any:
    """The sum may have broadcast the term, or widened its type."""
    return (seed if term.is_complex() else seed.real).sum_to_size(term.shape).to(term)


def scaled(gradients: Sequence[Any], seed: Any) -> list[Any]:
    return [None if each is None else each * seed.detach().to(each.device) for each in gradients]


def for_one_derivative(gradients: list[Any], sources: list[Any]) -> list[Any]:
    """Under `create_graph`, a second derivative would otherwise lack the items' term."""
    if not is_recording():
        return gradients
    return [None if each is None else autograd.cut(each.detach(), *sources) for each in gradients]


def not_to_be_asked_about(output: Any) -> Any:
    """Another output may come from it, and only the second job shows that."""
    node = output.grad_fn

    def check(_: Any) -> None:
        if not sys.modules["torch"]._C._will_engine_execute_node(node):
            autograd.refuse("One part of a result cannot be differentiated with respect to another.")

    vars(check)["__torch_unserializable__"] = True  # `torch.save` would warn of it.
    (tensor,) = autograd.joined([output.detach().clone()], lambda seeds, _: seeds, [output], ())
    tensor.register_hook(check)
    return tensor


@contextlib.contextmanager
def _ending_at(tensors: Sequence[Any]) -> Iterator[None]:
    """One of them may come from another. The caller's own graph accounts for that."""

    def stop(tensor: Any) -> Any:
        at = tensor.output_nr
        return tensor.grad_fn.register_prehook(lambda seeds: (*seeds[:at], None, *seeds[at + 1 :]))

    with contextlib.ExitStack() as stack:
        for each in (each for each in tensors if each.grad_fn):
            stack.callback(stop(each).remove)
            if each.retains_grad:
                stack.callback(setattr, each, "grad", each.grad)
        yield
