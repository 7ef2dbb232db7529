"""The `fn` of a job that differentiates a sum: one item's share of the gradients of the tensors that it captures."""

import itertools
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from treefold._libraries import autograd
from treefold._libraries.backward import gradients_of
from treefold._libraries.shared_steps import mark_users_steps
from treefold._libraries.torch import has_hooks, is_a_leaf, is_tensor
from treefold._python.collector import collect
from treefold._python.containers import summed_kind, take_apart
from treefold._python.objects import walk

Path = tuple[Any, ...]
"""The keys that lead to a part of a value."""
Asked = tuple[bool, ...] | None
"""For each captured tensor, whether its gradient is wanted. None if every step is to run, as in `backward()`."""
_HIDDEN = "It adds objects whose tensors treefold cannot find."
_NOT_CAPTURED = "It also depends on a tensor that fn does not capture, such as an item's, a cache's or a library's."
_HOOKED = "fn or setup has put a hook on a captured tensor, which only the caller can run. Put it on a `.clone()`."


class Share(NamedTuple):
    """`treefold.add` sums these."""

    terms: dict[Path, Any]
    """The value's parts that have a seed, detached."""
    gradients: list[Any]
    counts: dict[Path, tuple[int, int]]
    """How many items have a term there, and in how many of those another part of the value comes from it."""


class _Sparse:
    """torch adds a sparse tensor to a dense one only if the dense one comes first."""

    def __init__(self, tensor: Any) -> None:
        self.tensor = tensor

    def __add__(self, other: Any) -> Any:
        return _Sparse(self.tensor + other.tensor) if type(other) is _Sparse else other + self.tensor

    __radd__ = __add__


def summed(gradients: list[Any]) -> list[Any]:
    """The tensors in a sum of shares."""
    return [each.tensor if type(each) is _Sparse else each for each in gradients]


def parts_of(value: Any, *, is_leafwise: bool, path: Path = ()) -> Iterator[tuple[Path, Any]]:
    """Those that the sum adds with `+`."""
    if is_leafwise and (kind := summed_kind(value.__class__)):
        for key, child in zip(*take_apart(value, kind), strict=True):
            yield from parts_of(child, is_leafwise=True, path=(*path, key))
    elif value is not None:
        yield path, value


def terms_of(value: Any, paths: Any, *, is_leafwise: bool) -> dict[Path, Any]:
    terms = {}
    for path, part in parts_of(value, is_leafwise=is_leafwise):
        is_hidden = not is_tensor(part) and _with_gradients(part)
        if is_hidden and any(each[: len(path)] == path for each in paths):
            autograd.refuse(_HIDDEN)
        if path in paths:
            terms[path] = part
    return terms


def share_of(
    fn: Callable[[Any], Any], tensors: list[Any], seeds: dict[Path, Any], asked: Asked, is_leafwise: bool, item: Any
) -> Share:
    share, others, steps = _share_of(fn(item), tensors, seeds, asked, is_leafwise)
    # What fn has made has gone with its graph. Anyone who holds another leaf may ask for its gradient.
    if _any_alive(others + steps):
        collect()
    if _any_alive(others):
        autograd.refuse(_NOT_CAPTURED)
    if _any_alive(steps):  # They may only have leaked. A second graph tells, even if this worker gets no other item.
        mark_users_steps(autograd.nodes_behind(_with_gradients(fn(item)), tensors, with_own=True))
    return share


def _any_alive(references: list[Any]) -> bool:
    return any(each() is not None for each in references)


def _with_gradients(value: Any) -> list[Any]:
    return [each for each in walk([value]) if is_tensor(each) and each.requires_grad]


def scalars_share(
    fn: Callable[[Any], Any], tensors: list[Any], seed: Any, asked: Asked, item: Any
) -> tuple[Share | None, int]:
    """Before anyone has asked for it. With a count of 1 if it cannot be had."""
    has_returned = False

    def scalar(item: Any) -> Any:
        nonlocal has_returned
        value, has_returned = fn(item), True
        if not (type(value) in (int, float) or (is_tensor(value) and value.ndim == 0 and value.is_floating_point())):
            raise TypeError("no scalar")
        return value

    try:
        return share_of(scalar, tensors, {(): seed}, asked, False, item), 0
    except Exception:  # The loop would raise that only in `backward`.
        if not has_returned:
            raise
        return None, 1


def _share_of(
    value: Any, tensors: list[Any], seeds: dict[Path, Any], asked: Asked, is_leafwise: bool
) -> tuple[Share, list[Any], list[Any]]:
    """With weak references to the other leaves that it depends on, and to the user's steps in its graph."""
    terms, known = terms_of(value, seeds, is_leafwise=is_leafwise), {*map(id, tensors)}
    roots = {path: term for path, term in terms.items() if is_tensor(term) and term.requires_grad}
    held = _with_gradients(value)
    if any(is_a_leaf(each) and id(each) not in known for each in held):
        autograd.refuse(_NOT_CAPTURED)
    if any(map(has_hooks, tensors)):
        autograd.refuse(_HOOKED)
    nodes = autograd.nodes_behind(roots.values(), tensors, with_own=True)
    others, steps = autograd.leaves_among(nodes), mark_users_steps(nodes)
    wanted = [*tensors, *others] if asked is None else [*itertools.compress(tensors, asked)]
    inner = autograd.nodes_behind(held, tensors) if len(held) > 1 else ()
    counts = {path: (1, int(path in roots and term.grad_fn in inner)) for path, term in terms.items()}
    gradients = gradients_of([*roots.values()], [seeds[path] for path in roots], tensors, wanted)
    gradients = [_Sparse(each) if each is not None and each.is_sparse else each for each in gradients]
    detached = {path: term.detach() if is_tensor(term) else term for path, term in terms.items()}
    return Share(detached, gradients, counts), [*map(weakref.ref, others)], steps
