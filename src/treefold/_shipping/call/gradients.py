"""Lets torch differentiate a sum over the tensors that `fn` captures.

`backward` runs a second job, which maps each item again and sums the items' gradients in the tree. Once a scalar has
been differentiated, the next call of that code does both in one job, for the same seed. That gradient is used only if
the seed and the inputs turn out to be the same, so the bits agree.
"""

import contextlib
import functools
import time
import types
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, TypeVar, cast

from treefold._errors import InputChanged
from treefold._libraries import autograd
from treefold._libraries.backward import (
    for_one_derivative,
    has_tensors,
    is_equal,
    is_recording,
    not_to_be_asked_about,
    plain_numbers,
    plain_seed,
    seed_of,
    settings_now,
    with_flags,
    without_hooks,
)
from treefold._libraries.torch import can_take_gradients, has_a_graph, is_tensor, under
from treefold._ops.initial import NO_INITIAL
from treefold._ops.item_gradients import Asked, Path, Share, parts_of, scalars_share, share_of, summed, terms_of
from treefold._ops.plan import OpPlan
from treefold._python.containers import replace_leaves
from treefold._python.iterators import STORED
from treefold._python.mentions import mentions
from treefold._python.objects import referents, walk
from treefold._shipping.call.iterators import as_sequence
from treefold._shipping.pack.code import Shipment
from treefold._shipping.pack.packages import is_library_module
from treefold._shipping.pack.snapshot import Snapshot
from treefold._values.add import add

Result = TypeVar("Result")
Run = Callable[[Any, Any, Any, Any], Result]
"""A call with `fn`, `op`, the items and the options."""
_NEAREST_OBJECTS = 20_000
_IN_THE_WAY = ("on_error", "out", "ranks_per_worker")
_last_seeds = weakref.WeakKeyDictionary[Any, tuple[Any, Asked, bool]]()
"""By the code of `fn`: a scalar result's last seed, what was asked, and whether the next call is to count on those."""


def tensors_to_differentiate(fn: Any, op: Any, options: Mapping[str, Any]) -> dict[Any, str]:
    """With a name for each. Without any, the result's graphs are cuts.

    Under `no_grad` nothing is differentiated, but a tensor that has a graph still has to travel.
    """
    if not (has_tensors() and callable(fn) and callable(op)):
        return {}
    if is_recording() and (any(options.get(name) is not None for name in _IN_THE_WAY) or not OpPlan(op).is_a_sum):
        return {}
    # Most calls have none, and should not be pickled twice to learn that.
    near = walk([fn], _held_or_named_by, ends=(), most=_NEAREST_OBJECTS)
    if not any(is_tensor(each) and (each.requires_grad if is_recording() else each.grad_fn) for each in near):
        return {}
    tensors = {each: name for each, name in _survey(fn)[1].items() if each.requires_grad}
    return tensors if all(map(can_take_gradients, tensors)) else {}


def differentiable_sum(
    run: Run[Result],
    tensors: dict[Any, str],
    fn: Any,
    op: Any,
    items: Any,
    options: Mapping[str, Any],
    *,
    is_held: bool = False,
    is_nested: bool = False,
) -> Result:
    """Items that `is_held` are on the nodes, and cannot change. A nested call draws each just before it maps it."""
    if not is_recording():
        with autograd.captured.travelling(tensors):
            return run(fn, op, items, options)
    deadline = time.monotonic() + timeout if (timeout := options.get("timeout")) else None
    if is_nested and type(items) not in STORED:
        rows: Any = []
        items = (rows.append(each) or each for each in items)
    else:
        rows = items if is_held else as_sequence(items, {"fn": fn, "op": op}, deadline)
    if isinstance(costs := options.get("costs"), Iterator):
        options = {**options, "costs": [*costs]}
    total = _Sum(run, tensors, fn, rows, options, is_leafwise=op is add, is_held=is_held)
    is_plain = len(rows) and options.get("checkpoint") is None and total.initial is NO_INITIAL
    seed, asked, is_expected = _last_seeds.get(code := _code_of(fn), (None, None, False))
    _last_seeds[code] = seed, asked, False
    with autograd.captured.travelling(tensors):
        if is_expected and is_plain and (result := total.in_one_pass(seed, asked)) is not None:
            return cast(Result, result)
        result = run(fn, op, items if type(items) in STORED or is_nested else rows, options)
    return cast(Result, total.in_place_of(result)) if len(rows) else result


class _Sum:
    def __init__(
        self,
        run: Run[Any],
        tensors: dict[Any, str],
        fn: Any,
        rows: Sequence[Any],
        options: Mapping[str, Any],
        *,
        is_leafwise: bool,
        is_held: bool,
    ) -> None:
        self._run, self._tensors, self._fn, self._rows, self._is_leafwise = run, [*tensors], fn, rows, is_leafwise
        self._names = tensors
        self.initial = options.get("initial", NO_INITIAL)
        self._options = {name: each for name, each in options.items() if name not in ("checkpoint", "same_inputs")}
        self._options |= {"initial": NO_INITIAL, "check_op": False}
        self._settings, self._inputs = settings_now(), (fn, None if is_held else rows)
        self._ahead: tuple[Any, Asked, Share] | None = None
        """What one pass has assumed, and what it gave."""

    def in_one_pass(self, seed: Any, asked: Asked) -> Any:
        """None if some item's value is no scalar, or has no gradient that can be had."""
        with without_hooks(self._tensors):
            share, misses = self._map(functools.partial(scalars_share, self._fn, self._tensors, seed, asked), "{}")
        if misses or all(each is None for each in share.gradients):
            return None
        self._ahead = seed, asked, share
        return self._joined(share.terms, [])[0]

    def in_place_of(self, result: Any) -> Any:
        """The same value, whose cuts can be differentiated."""
        parts = parts_of(result, is_leafwise=self._is_leafwise)
        cuts = {path: each for path, each in parts if has_a_graph(each) and not vars(each)}
        if not cuts or len({*map(id, cuts.values())}) < len(cuts):
            return result
        # These get no gradient. But torch runs only the nodes that lead to what it is asked about, and this one must
        # run to refuse a sum that depends on one of them.
        outputs = self._joined(cuts, autograd.leaves_among(autograd.nodes_behind(cuts.values())))
        if len(outputs) > 1:
            outputs = [*map(not_to_be_asked_about, outputs)]
        new = dict(zip(map(id, cuts.values()), outputs, strict=True))
        return replace_leaves(result, lambda each: new.get(id(each), each))

    def _joined(self, values: dict[Path, Any], others: list[Any]) -> Any:
        """One pass saves the same tensors as two, since a checkpoint of torch's compares them when it calls again."""
        self._values = {path: each.detach().clone() for path, each in values.items()}
        self._digest, self._flags = _state_of(self._inputs)
        initial = None if self.initial is NO_INITIAL else self.initial
        starts = terms_of(initial, values, is_leafwise=self._is_leafwise)
        self._starts = {path: each.detach().clone() if is_tensor(each) else each for path, each in starts.items()}
        self._live_starts = {path: each for path, each in starts.items() if is_tensor(each) and each.requires_grad}
        inputs = [*self._tensors, *self._live_starts.values(), autograd.new_leaf()]  # Only a whole pass needs that.
        return autograd.joined([*values.values()], self._backward, [*inputs, *others], inputs)

    def _backward(self, given: Sequence[Any], saved: Sequence[Any], is_asked: Sequence[bool]) -> list[Any]:
        asked = None if is_asked[len(saved) - 1] else (*is_asked[: len(self._tensors)],)
        seeds = {path: each for path, each in zip(self._values, given, strict=True) if each is not None}
        sent = {path: plain_seed(each) for path, each in seeds.items()}
        # The forward pass has fixed the graph. The caller's own graph runs the hooks, on the whole gradient.
        frozen = (each for each, flag in self._flags.items() if not flag)
        with with_flags(self._flags), without_hooks([*self._tensors, *frozen]):
            gradients = summed(self._share_for(sent, asked).gradients)
        if (seed := sent.get(())) is not None and seed.ndim == 0 and seed.is_floating_point():
            last, last_asked, _ = _last_seeds.get(code := _code_of(self._fn), (None, None, False))
            _last_seeds[code] = seed.clone(), asked, last is None or (is_equal(last, seed) and last_asked == asked)
        gradients += (seed_of(each, seeds[at]) if at in seeds else None for at, each in self._live_starts.items())
        return for_one_derivative(gradients, [*saved, *seeds.values()])

    def _share_for(self, seeds: dict[Path, Any], asked: Asked) -> Share:
        """A backward step need not be linear, and may round or overflow. So no gradient is scaled afterwards."""
        if _state_of(self._inputs)[0] != self._digest:
            raise _changed("something that fn captures, or an item, has changed since the call")
        ahead, self._ahead = self._ahead, None  # Its gradients become the caller's to change.
        if ahead and is_equal(ahead[0], seeds[()]) and ahead[1] in (None, asked):
            return ahead[2]
        with under(self._settings), autograd.captured.travelling(self._names):
            fn = functools.partial(share_of, self._fn, self._tensors, seeds, asked, self._is_leafwise)
            share: Share = self._map(fn, "gradient of {}")
        self._check(share, seeds)
        return share

    def _map(self, fn: Any, name: str) -> Any:
        own = self._options.get("name") or getattr(self._fn, "__name__", "")
        named = {"name": name.format(own) if own.isidentifier() and len(own) < 100 else self._options.get("name")}
        return self._run(fn, add, self._rows, self._options | named)

    def _check(self, share: Share, paths: Iterable[Path]) -> None:
        """Files, servers and other inputs that no digest covers show in the value."""
        for path in paths:
            if not is_equal(add(self._starts.get(path), share.terms.get(path)), self._values[path]):
                raise _changed("the items now give another sum than they did in the call")
            if share.counts.get(path) == (1, 1):
                autograd.refuse("It is one item's own, and another part of the result comes from it.")


def _changed(what: str) -> InputChanged:
    return InputChanged(
        f"this gradient needs the call's inputs as they were, but {what}. Differentiate before any change."
    )


def _survey(value: Any) -> tuple[list[Any], dict[Any, str]]:
    """What would travel with it but for the tensors, and the tensors with their names."""
    token = autograd.met_tensors.set(met := list[Any]())
    try:
        frames, layout = (shipment := Shipment(is_stamp=True)).add({"fn": value}, lenient=True, reopens=False)
    finally:
        autograd.met_tensors.reset(token)
    names = {id(each): f"`{name}`" for name, each in shipment.reach.variables()}
    return [b"".join(frames), layout.arrays], {each: names.get(id(each), "a captured tensor") for each in met}


def _state_of(value: Any) -> tuple[bytes, dict[Any, bool]]:
    """Its digest, and whether each of its tensors needs a gradient. An equal copy of one that does is another input.

    The digest leaves out `.grad`, which is often cleared between a call and its `backward`.
    """
    rest, tensors = _survey(value)
    numbers = [(plain_numbers(each), each.requires_grad and id(each)) for each in tensors]
    return Snapshot([rest, numbers], is_a_mark=True).digest(), {each: each.requires_grad for each in tensors}


def _held_or_named_by(obj: Any) -> Iterable[Any]:
    if type(obj) is types.FunctionType:
        names = mentions(obj.__code__).globals if not is_library_module(obj.__module__) else ()
        return [obj.__closure__, obj.__defaults__, obj.__kwdefaults__, vars(obj), *map(obj.__globals__.get, names)]
    if issubclass(type(obj), types.ModuleType):
        return [*vars(obj).values()] if not is_library_module(vars(obj).get("__name__")) else ()
    if issubclass(type(obj), type):
        return [*vars(obj).values(), *obj.__bases__] if not is_library_module(obj.__module__) else ()
    return referents(obj)


def _code_of(fn: Any) -> Any:
    """The same for the calls of one loop."""
    with contextlib.suppress(AttributeError):
        return _code_of(fn.func) if isinstance(fn, functools.partial) else fn.__code__
    return type(fn)
