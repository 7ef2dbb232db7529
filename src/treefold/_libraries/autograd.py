"""A tensor's graph cannot travel. It arrives as a *cut*: a graph of one node, which raises if it is differentiated.

`torch.autograd.grad` runs only the nodes that lead to the tensors that it is asked about. So a cut leads to each leaf
that it may have come from: those in its own value, and those that this process has pickled and still holds.
"""

import contextlib
import functools
import importlib
import sys
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NoReturn

from treefold._errors import NotSerializable


class _SentLeaves:
    def __init__(self) -> None:
        self._leaves: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self._junction: weakref.ref[Any] | None = None
        self.other_references: Callable[[Any, Any], int]
        """`_python/references` sets it."""

    def add(self, leaf: Any) -> None:
        self._leaves[id(leaf)], self._junction = leaf, None

    def junction(self) -> Any:
        """Cuts share one, since each item may have a leaf."""
        if (known := self._junction and self._junction()) is None:
            self._junction = weakref.ref(known := junction_of(self._held()))
        return known

    def _held(self) -> list[Any]:
        """Not those that only older cuts hold, or each call's result would keep all earlier models alive."""
        leaves = dict(self._leaves)
        leaves[0] = sys.modules["torch"].zeros((), requires_grad=True)  # Nothing else holds this one.
        graph = junction_of([*leaves.values()])  # In some releases, a tensor's graphs have one reference to it.
        counts = {key: self.other_references(leaves, key) for key in leaves}
        del graph
        return [leaves[key] for key in leaves if counts[key] > counts[0]]


sent_leaves = _SentLeaves()


def cut(values: Any, *sources: Any) -> Any:
    """A tensor over the memory of `values`, whose graph also leads to the `sources`."""
    with recording():
        tensor = _cut_function().apply([values], sent_leaves.junction(), *sources)
    tensor.register_hook(_refuse)  # The gradient with respect to the tensor itself runs no node.
    return tensor


def junction_of(leaves: list[Any]) -> Any:
    """A tensor that leads to them all."""
    torch = importlib.import_module("torch")
    with recording():
        return _cut_function().apply([torch.zeros((), device="cpu")], torch.zeros((), requires_grad=True), *leaves)


def is_cut(tensor: Any) -> bool:
    return hasattr(tensor.grad_fn, "junction")


def is_under_a_transform(tensor: Any) -> bool:
    """`torch.func` asks only for the gradients of its own arguments, which a clone passes on."""
    return bool(sys.modules["torch"]._C._functorch.is_functorch_wrapped_tensor(tensor))


def has_a_tangent(tensor: Any) -> bool:
    return sys.modules["torch"].autograd.forward_ad.unpack_dual(tensor).tangent is not None


@contextlib.contextmanager
def recording() -> Iterator[None]:
    """A value keeps its graph, whatever the mode of the thread that copies or loads it."""
    torch = sys.modules["torch"]
    with torch.inference_mode(False), torch.enable_grad():
        yield


def _refuse(*_: Any) -> NoReturn:
    raise NotSerializable(
        "this gradient needs the graph of a tensor that came from treefold, and graphs do not travel. Compute the "
        "gradient inside fn and return it. If the tensor is to count as a constant, use its `.detach()`."
    )


vars(_refuse)["__torch_unserializable__"] = True  # `torch.save` would warn of it.


@functools.cache
def _cut_function() -> Any:
    class GraphDidNotTravel(sys.modules["torch"].autograd.Function):  # type: ignore[misc]
        @staticmethod
        def forward(node: Any, boxed: list[Any], junction: Any, *sources: Any) -> Any:
            node.junction = junction
            return boxed[0].detach()

        backward = staticmethod(_refuse)

    return GraphDidNotTravel
