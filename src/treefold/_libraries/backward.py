"""The steps of differentiating a call that only torch can take."""

import contextlib
import functools
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

from treefold._errors import NotSerializable
from treefold._libraries import autograd
from treefold._libraries.torch import get_torch, hooks_of, is_tensor

_BY_ITSELF = (
    "a backward step in fn adds to `.grad` by itself, as a reentrant `checkpoint` does, and that part of the gradient "
    "cannot reach the caller. Pass `use_reentrant=False`, or give the Function its weights as inputs."
)


def has_tensors() -> bool:
    return "torch" in sys.modules


def is_recording() -> bool:
    return bool(getattr(sys.modules.get("torch"), "is_grad_enabled", bool)())


def settings_now() -> tuple[Any, ...]:
    return get_torch(sys.modules["torch"])


def plain_seed(seed: Any) -> Any:
    functorch = sys.modules["torch"]._C._functorch
    if functorch.is_legacy_batchedtensor(seed) or autograd.is_under_a_transform(seed):
        raise NotSerializable(
            "a sum from treefold cannot be differentiated for a batch of seeds at once. Pass `vectorize=False`, or "
            "leave out `is_grads_batched` and `vmap`."
        )
    return seed.detach()


def plain_numbers(tensor: Any) -> Any:
    """The pickle of a subclass has an address in it."""
    tensor, plain = tensor.detach(), sys.modules["torch"].Tensor
    is_a_wrapper = type(tensor).__torch_dispatch__ is not plain.__torch_dispatch__
    return tensor if type(tensor) is plain or is_a_wrapper else tensor.as_subclass(plain)


def is_equal(value: Any, tensor: Any) -> bool:
    is_alike = is_tensor(value) and (value.shape, value.dtype) == (tensor.shape, tensor.dtype)
    return bool(is_alike and sys.modules["torch"].allclose(value, tensor, rtol=0, atol=0, equal_nan=True))


def gradients_of(terms: list[Any], seeds: list[Any], tensors: list[Any], asked: list[Any]) -> list[Any]:
    """Each as if the other tensors were constant. None if no term depends on it, or it is not among those `asked`."""
    if not (terms and asked):
        return [None] * len(tensors)
    torch, roots = sys.modules["torch"], [each.clone() for each in terms]
    with contextlib.ExitStack() as stack:
        for device in (each for each, (is_on, _) in settings_now()[3].items() if is_on):
            stack.enter_context(torch.autocast(device, enabled=False))
        stack.enter_context(_ending_at(tensors, roots))
        stack.enter_context(_refusing_accumulation(tensors))
        # In the caller's own process the graph may lead into the caller's, which has to stay.
        found = torch.autograd.grad(roots, asked, [*map(seed_of, terms, seeds)], retain_graph=True, allow_unused=True)
    gradients = map(dict(zip(map(id, asked), found, strict=True)).get, map(id, tensors))
    return [each.contiguous() if each is not None and each.layout is torch.strided else each for each in gradients]


def seed_of(term: Any, seed: Any) -> Any:
    """The sum may have broadcast the term, or widened its type."""
    return (seed if term.is_complex() else seed.real).sum_to_size(term.shape).to(term)


def for_one_derivative(gradients: list[Any], sources: list[Any]) -> list[Any]:
    """Under `create_graph`, a second derivative would otherwise lack the items' term."""
    if not is_recording():
        return gradients
    return [None if each is None else autograd.cut(each.detach(), False, *sources) for each in gradients]


def not_to_be_asked_about(output: Any) -> Any:
    """Another output may come from it, and only the second job shows that."""
    node = output.grad_fn

    def check(_: Any) -> None:
        if not sys.modules["torch"]._C._will_engine_execute_node(node):
            autograd.refuse("One part of a result cannot be differentiated with respect to another.")

    vars(check)["__torch_unserializable__"] = True  # `torch.save` would warn of it.
    (tensor,) = autograd.joined([output.detach().clone()], lambda seeds, *_: seeds, [output], ())
    tensor.register_hook(check)
    return tensor


@contextlib.contextmanager
def with_flags(flags: Mapping[Any, bool]) -> Iterator[None]:
    """Meanwhile, each tensor needs a gradient or not as given."""
    with contextlib.ExitStack() as stack:
        for each, flag in flags.items():
            if each.is_leaf and each.requires_grad != flag:
                stack.callback(each.requires_grad_(flag).requires_grad_, not flag)
        yield


@contextlib.contextmanager
def without_hooks(tensors: Iterable[Any]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for hooks in (hooks for each in tensors for hooks in hooks_of(each)):
            stack.callback(hooks.update, hooks.copy())
            hooks.clear()
        yield


@contextlib.contextmanager
def _ending_at(tensors: Sequence[Any], roots: Sequence[Any]) -> Iterator[None]:
    """One of them may come from another. The caller's own graph accounts for that.

    A backward step may begin a pass of its own, which goes on.
    """
    torch = sys.modules["torch"]
    this_pass, passes = torch._C._current_graph_task_id, set[int]()
    for each in roots:
        each.register_hook(lambda _: passes.add(this_pass()))

    def stop(at: int, seeds: tuple[Any, ...]) -> Any:
        return (*seeds[:at], None, *seeds[at + 1 :]) if this_pass() in passes else None

    def add_nothing(gradients: tuple[Any, ...], seeds: tuple[Any, ...]) -> Any:
        """torch gives a `Function` zeros for no seed, and its step may make something of those."""
        return (None,) * len(gradients) if all(each is None for each in seeds) else None

    with contextlib.ExitStack() as stack:
        for node in autograd.nodes_behind(tensors) | {each.grad_fn for each in tensors}:
            if isinstance(node, torch.autograd.function.BackwardCFunction):
                stack.callback(node.register_hook(add_nothing).remove)
        for each in (each for each in tensors if each.grad_fn):
            stack.callback(each.grad_fn.register_prehook(functools.partial(stop, each.output_nr)).remove)
            if each.retains_grad:
                stack.callback(setattr, each, "grad", each.grad)
        yield


@contextlib.contextmanager
def _refusing_accumulation(tensors: Sequence[Any]) -> Iterator[None]:
    leaves = {*autograd.leaves_among(autograd.nodes_behind(tensors)), *(each for each in tensors if each.is_leaf)}
    with contextlib.ExitStack() as stack:
        for each in (each for each in leaves if each.grad is not None):
            stack.callback(setattr, each, "grad", each.grad)
            each.grad = None
        try:
            yield
        except RuntimeError as error:
            if "use_reentrant" in str(error):  # torch would blame a `.grad()` that the user has never called.
                raise NotSerializable(_BY_ITSELF) from error
            raise
        finally:
            for each in (filled := [each for each in leaves if each.grad is not None]):
                each.grad = None
        if filled:
            raise NotSerializable(_BY_ITSELF)
