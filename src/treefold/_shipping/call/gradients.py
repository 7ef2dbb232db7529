"""Lets torch differentiate a sum over the tensors that `fn` captures.

`backward` runs a second job, which maps each item again and sums the items' gradients in the tree. Once a scalar has
been differentiated, the next call of that code does both in one job. A scalar's seed is 1 in both, so the bits agree.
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
    is_equal,
    is_recording,
    not_to_be_asked_about,
    scaled,
    seed_of,
    settings_now,
)
from treefold._libraries.torch import can_take_gradients, has_a_graph, is_tensor, under
from treefold._ops.initial import NO_INITIAL
from treefold._ops.item_gradients import Path, Share, parts_of, scalars_share, share_of, terms_of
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
_was_differentiated = weakref.WeakKeyDictionary[Any, bool]()
"""By the code of `fn`: whether its last result was a scalar, and has been."""


def tensors_to_differentiate(fn: Any, op: Any, options: Mapping[str, Any]) -> dict[Any, str]:
    """With a name for each. Without any, the result's graphs are cuts."""
    if not (is_recording() and callable(fn) and callable(op)):
        return {}
    if any(options.get(name) is not None for name in _IN_THE_WAY) or not OpPlan(op).is_a_sum:
        return {}
    # Most calls have none, and should not be pickled twice to learn that.
    near = walk([fn], _held_or_named_by, ends=(), most=_NEAREST_OBJECTS)
    if not any(is_tensor(each) and each.requires_grad for each in near):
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
) -> Result:
    """Items that `is_held` are on the nodes, and cannot change."""
    deadline = time.monotonic() + timeout if (timeout := options.get("timeout")) else None
    rows = items if is_held else as_sequence(items, {"fn": fn, "op": op}, deadline)
    if isinstance(costs := options.get("costs"), Iterator):
        options = {**options, "costs": [*costs]}
    total = _Sum(run, tensors, fn, rows, options, is_leafwise=op is add, is_held=is_held)
    is_plain = len(rows) and options.get("checkpoint") is None and total.initial is NO_INITIAL
    with autograd.captured.travelling(tensors):
        if _was_differentiated.pop(_code_of(fn), False) and is_plain and (result := total.in_one_pass()) is not None:
            return cast(Result, result)
        result = run(fn, op, items if type(items) in STORED else rows, options)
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

    def in_one_pass(self) -> Any:
        """None if some item's value is no scalar, or has no gradient that can be had."""
        share, misses = self._map(functools.partial(scalars_share, self._fn, self._tensors), "{}")
        if misses or all(each is None for each in share.gradients):
            return None
        backward = functools.partial(_scale_the_saved, _code_of(self._fn))
        return autograd.joined([share.terms[()]], backward, self._tensors, [*self._tensors, *share.gradients])[0]

    def in_place_of(self, result: Any) -> Any:
        """The same value, whose cuts can be differentiated."""
        parts = parts_of(result, is_leafwise=self._is_leafwise)
        cuts = {path: each for path, each in parts if has_a_graph(each) and not vars(each)}
        if not cuts or len({*map(id, cuts.values())}) < len(cuts):
            return result
        self._values, self._digest = {path: each.detach().clone() for path, each in cuts.items()}, _digest(self._inputs)
        initial = None if self.initial is NO_INITIAL else self.initial
        starts = terms_of(initial, cuts, is_leafwise=self._is_leafwise)
        self._starts = {path: each.detach().clone() if is_tensor(each) else each for path, each in starts.items()}
        self._live_starts = {path: each for path, each in starts.items() if is_tensor(each) and each.requires_grad}
        inputs = [*self._tensors, *self._live_starts.values()]
        # These get no gradient. But torch runs only the nodes that lead to what it is asked about, and this one must
        # run to refuse a sum that depends on one of them.
        others = autograd.leaves_among(autograd.nodes_behind(cuts.values()))
        outputs = autograd.joined([*cuts.values()], self._backward, [*inputs, *others], inputs)
        if len(outputs) > 1:
            outputs = [*map(not_to_be_asked_about, outputs)]
        new = dict(zip(map(id, cuts.values()), outputs, strict=True))
        return replace_leaves(result, lambda each: new.get(id(each), each))

    def _backward(self, given: Sequence[Any], saved: Sequence[Any]) -> list[Any]:
        seeds = {path: each for path, each in zip(self._values, given, strict=True) if each is not None}
        (path, seed), *others = seeds.items()
        is_a_scalar = not others and seed.ndim == 0 and seed.is_floating_point()
        sent = {path: seed.new_ones(())} if is_a_scalar else {path: each.detach() for path, each in seeds.items()}
        if _digest(self._inputs) != self._digest:
            raise _changed("something that fn captures, or an item, has changed since the call")
        with under(self._settings), autograd.captured.travelling(self._names):
            fn = functools.partial(share_of, self._fn, self._tensors, sent, self._is_leafwise)
            share = self._map(fn, "gradient of {}")
        self._check(share, seeds)
        if is_a_scalar and path == ():
            _was_differentiated[_code_of(self._fn)] = True
        gradients = scaled(share.gradients, seed) if is_a_scalar else [*share.gradients]
        gradients += (seed_of(each, seeds[at]) if at in seeds else None for at, each in self._live_starts.items())
        return for_one_derivative(gradients, [*saved, *seeds.values()])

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
    return InputChanged(f"this gradient has to map the items again, but {what}. Differentiate before any change.")


def _scale_the_saved(code: Any, seeds: Sequence[Any], saved: Sequence[Any]) -> list[Any]:
    """The tensors are saved before their gradients."""
    _was_differentiated[code], count = True, len(saved) // 2
    return for_one_derivative(scaled(saved[count:], seeds[0]), [*saved[:count], *seeds])


def _survey(value: Any) -> tuple[list[Any], dict[Any, str]]:
    """What would travel with it but for the tensors, and the tensors with their names."""
    token = autograd.met_tensors.set(met := list[Any]())
    try:
        frames, layout = (shipment := Shipment(is_stamp=True)).add({"fn": value}, lenient=True, reopens=False)
    finally:
        autograd.met_tensors.reset(token)
    names = {id(each): f"`{name}`" for name, each in shipment.reach.variables()}
    return [b"".join(frames), layout.arrays], {each: names.get(id(each), "a captured tensor") for each in met}


def _digest(value: Any) -> bytes:
    """It leaves out `.grad`, which is often cleared between a call and its `backward`."""
    rest, tensors = _survey(value)
    return Snapshot([rest, [each.detach() for each in tensors]], is_a_mark=True).digest()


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
