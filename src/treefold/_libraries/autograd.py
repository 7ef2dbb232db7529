"""A tensor's graph cannot travel. It arrives as a *cut*: a graph of one node, which raises if it is differentiated.

`torch.autograd.grad` runs only the nodes that lead to the tensors that it is asked about. So a cut leads to each leaf
that it may have come from: those in its own value, and those that this process has pickled and still holds.
One that came from any other leaf that lasts, such as a library's, is run whatever torch is asked about.
`_shipping/call/gradients` replaces the cuts in a sum.
"""

import contextlib
import contextvars
import functools
import importlib
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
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
            # Not those that only older cuts hold, or each call's result would keep all earlier models alive.
            leaves = dict(self._leaves.items())  # One may be collected between its key and its look-up.
            self._junction = weakref.ref(known := junction_of(self.held_among(leaves)))
        return known

    def held_among(self, leaves: dict[int, Any]) -> list[Any]:
        """By more than graphs and that dict."""
        leaves[0] = sys.modules["torch"].zeros((), requires_grad=True)  # Nothing else holds this one.
        graph = junction_of([*leaves.values()])  # In some releases, a tensor's graphs have one reference to it.
        counts = {key: self.other_references(leaves, key) for key in leaves}
        del graph
        return [leaves[key] for key in leaves if counts[key] > counts[0]]


sent_leaves = _SentLeaves()
received_leaves = weakref.WeakValueDictionary[int, Any]()
met_tensors = contextvars.ContextVar[list[Any] | None]("met_tensors", default=None)
"""While it is set, pickling only lists the tensors."""


class _Captured:
    """The tensors with graphs that running calls capture. Each travels with those of its call that it comes from."""

    def __init__(self) -> None:
        self._calls: dict[object, tuple[dict[int, list[Any]], set[int]]] = {}

    @contextlib.contextmanager
    def travelling(self, tensors: Mapping[Any, str]) -> Iterator[None]:
        """Each has its name."""
        sources, left_out = {}, set[int]()
        for each in (each for each in tensors if each.grad_fn):
            nodes = nodes_behind([each])
            leaves = leaves_among(nodes)
            sources[id(each)] = [tensors[each], *(other for other in tensors if node_of(other) in nodes)]
            left_out.update(map(id, leaves))
            for sent in (each, *leaves):
                sent_leaves.add(sent)
        try:
            self._calls[key := object()] = sources, left_out.difference(map(id, tensors))
            yield
        finally:
            del self._calls[key]

    def sources_of(self, tensor: Any) -> list[Any] | None:
        """After its name."""
        return next((each[id(tensor)] for each, _ in [*self._calls.values()] if id(tensor) in each), None)

    def is_left_out(self, leaf: Any) -> bool:
        """Of the sources of a tensor that travels, so that no worker would know that one to depend on it."""
        return any(id(leaf) in each for _, each in [*self._calls.values()])


captured = _Captured()


def node_of(tensor: Any) -> Any:
    """The one that takes its gradient."""
    torch = sys.modules["torch"]
    with recording():
        if tensor.is_leaf and tensor.layout is not torch.strided:  # torch would take a view, which these lack.
            return tensor.clone().grad_fn.next_functions[0][0]
        return tensor.grad_fn or torch.autograd.graph.get_gradient_edge(tensor).node


def nodes_behind(tensors: Iterable[Any], ends: Iterable[Any] = (), *, with_own: bool = False) -> set[Any]:
    """Those that their gradients flow into, from their own nodes on, as far as the tensors at the `ends`.

    With `ends`, it leaves out the inputs that a sum has only so as to refuse them.
    """
    stops = {(node_of(each), each.output_nr) for each in ends}
    pending = [each.grad_fn for each in tensors if each.grad_fn and all(each.grad_fn is not it for it, _ in stops)]
    found = {*pending} if with_own else set()
    while pending:
        edges = (outer := pending.pop()).next_functions
        for node, number in edges[: getattr(outer, "saved_inputs", None) if stops else None]:
            if node and node not in found and (node, number) not in stops:
                found.add(node)
                pending.append(node)
    return found


def leaves_among(nodes: Iterable[Any]) -> list[Any]:
    return [node.variable for node in nodes if node.name() == "torch::autograd::AccumulateGrad"]


def joined(values: list[Any], backward: Callable[..., Sequence[Any]], inputs: list[Any], saved: Sequence[Any]) -> Any:
    """Tensors over the memory of `values`. `backward(seeds, saved, asked)` gives the gradients of the first `inputs`.

    It is called only if some seed is not None. torch raises if a `saved` tensor has changed by then.
    `asked` says for each input whether this pass needs its gradient.
    """
    with recording():
        return _joining_function().apply((values, backward, saved), *inputs)


def new_leaf() -> Any:
    """One of treefold's own, which is no stranger."""
    with recording():
        leaf = sys.modules["torch"].zeros((), device="cpu", requires_grad=True)
    return received_leaves.setdefault(id(leaf), leaf)


def boundary(values: Any, name: str, *sources: Any) -> Any:
    """A captured tensor in a worker, where its graph ends."""
    (tensor,) = joined([values], functools.partial(_refuse_in_fn, name), [anchor := new_leaf(), *sources], ())
    tensor.grad_fn.anchor = anchor
    return tensor


def cut(values: Any, has_strangers: bool, *sources: Any) -> Any:
    """A tensor over the memory of `values`, whose graph also leads to the `sources`."""
    sources += (_stranger(),) if has_strangers else ()
    with recording():
        tensor = _cut_function().apply([values], sent_leaves.junction(), *sources)
    tensor.register_hook(_refuse)  # The gradient with respect to the tensor itself runs no node.
    return tensor


def comes_from_strangers(tensor: Any) -> bool:
    """From a leaf that nobody has sent here, and that outlives its graph. The caller may have one in the same place."""
    others = {id(each): each for each in leaves_among(nodes_behind([tensor])) if id(each) not in received_leaves}
    return bool(others and sent_leaves.held_among(others))


@functools.cache
def _stranger() -> Any:
    """It stands for all of those. A pass that asks about any tensor from now on asks about this one too."""
    autograd, leaf = importlib.import_module("torch.autograd"), new_leaf()
    del received_leaves[id(leaf)]
    if not (run := getattr(autograd, "_engine_run_backward", None)):  # Before 2.3
        return leaf

    @functools.wraps(run)
    def run_backward(*arguments: Any, **keywords: Any) -> Any:
        if len(arguments) < 5 or not (inputs := arguments[4]):
            return run(*arguments, **keywords)
        allows_unused = keywords.pop("allow_unreachable", all(arguments[5:6]))
        gradients = run(*arguments[:4], (*inputs, leaf), True, *arguments[6:], **keywords)
        if not allows_unused and any(each is None for each in gradients[:-1]):
            raise RuntimeError("A differentiated Tensor appears to not have been used. Set allow_unused=True.")
        return gradients and gradients[:-1]

    vars(autograd)["_engine_run_backward"] = run_backward
    return leaf


def junction_of(leaves: list[Any]) -> Any:
    """A tensor that leads to them all."""
    torch = importlib.import_module("torch")
    with recording():
        return _cut_function().apply([torch.zeros((), device="cpu")], new_leaf(), *leaves)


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


def refuse(why: str) -> NoReturn:
    raise NotSerializable(
        f"this gradient needs the graph of a tensor that came from treefold, and graphs do not travel. {why} "
        "Compute the gradient inside fn and return it. If the tensor is to count as a constant, use its `.detach()`."
    )


def _is_asked(edge: tuple[Any, int]) -> bool:
    try:
        return edge[0] is not None and bool(sys.modules["torch"]._C._will_engine_execute_node(edge[0]))
    except RuntimeError:  # So it answers for a leaf that `autograd.grad` was given.
        return True


def _keeps_the_graph() -> bool:
    ask = getattr(sys.modules["torch"]._C._autograd, "_get_current_graph_task_keep_graph", None)
    return not ask or bool(ask())


def _refuse(*_: Any) -> NoReturn:
    refuse("Only a sum by map_reduce over captured tensors can be differentiated, and only once.")


def _refuse_in_fn(name: str, *_: Any) -> NoReturn:
    raise NotSerializable(
        f"fn differentiates through {name}, whose graph has stayed in the caller. Compute that tensor "
        "inside fn, or return the loss and differentiate the call's result."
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


@functools.cache
def _joining_function() -> Any:
    class MapReduce(sys.modules["torch"].autograd.Function):  # type: ignore[misc]
        @staticmethod
        def forward(node: Any, boxed: tuple[Any, ...], *inputs: Any) -> Any:
            values, node.differentiate, saved = boxed
            node.junction, node.count, node.saved_inputs = None, len(inputs), len(saved) or None
            node.set_materialize_grads(False)
            node.save_for_backward(*saved)
            return tuple(each.detach() for each in values)

        @staticmethod
        def backward(node: Any, *seeds: Any) -> Any:
            has_seeds = any(each is not None for each in seeds)
            saved = node.saved_tensors if has_seeds else ()
            gradients = node.differentiate(seeds, saved, [*map(_is_asked, node.next_functions)]) if has_seeds else ()
            if saved and not _keeps_the_graph():  # A list of past losses must not hold each call's inputs.
                node.differentiate = None
            return None, *gradients, *[None] * (node.count - len(gradients))

    return MapReduce
