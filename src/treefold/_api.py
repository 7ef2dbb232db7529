"""`treefold.map_reduce` and its like, and the cluster that they use when they are given none."""

import functools
import os
from collections.abc import Callable, Generator, Iterable
from typing import Any, Unpack

from treefold import _worker
from treefold._driver.call import Call, last_blocking
from treefold._driver.cluster import Cluster, Item, Result
from treefold._driver.imap import start_imap
from treefold._driver.outcome import Outcome
from treefold._driver.persist import run_persist
from treefold._driver.persisted import Persisted, Zipped
from treefold._engine.wire.pool import in_background
from treefold._errors import JobTimeout
from treefold._ops.accumulate import add_block, block_length, count_in_items, replace_block, with_scalars, zeros
from treefold._options import NOT_FOR_IMAP, NOT_FOR_PERSIST, CallOptions, shows_options, with_defaults
from treefold._report.report import Report
from treefold._serial import run_serially
from treefold._shipping.call.gradients import differentiable_sum, tensors_to_differentiate
from treefold._shipping.call.iterators import as_sequence, in_blocks
from treefold._system.waiting import seconds_until
from treefold._values.add import add

_defaults: dict[tuple[int, str], Outcome[Cluster]] = {}


@shows_options()
def map_reduce(
    fn: Callable[[Item], Result],
    op: Callable[[Result, Result], Result],
    items: Iterable[Item],
    *,
    cluster: Cluster | str | Iterable[str] | None = None,
    **options: Unpack[CallOptions],
) -> Result:
    """`functools.reduce(op, map(fn, items))` in parallel, with the bits of `serial_map_reduce` on its nodes.

    `fn` and `op` must give the same bits for the same arguments, and `fn` may run again although it counts once.

    cluster: a `Cluster` or its address. By default $TREEFOLD_CLUSTER, or else this machine's cores.
    """
    cluster = cluster if isinstance(cluster, Cluster | str | None) else [*cluster]

    def run(fn: Callable[[Any], Result], op: Callable[[Result, Result], Result], items: Any, options: Any) -> Result:
        return Call(options.get("timeout")).run(lambda call: _map_reduce(call, fn, op, items, cluster, options))

    if tensors := tensors_to_differentiate(fn, op, options):
        is_held = Zipped.of(items) is not None
        return differentiable_sum(run, tensors, fn, op, items, options, is_held=is_held, is_nested=_worker.inside)
    return Call(options.get("timeout")).run(lambda call: _map_reduce(call, fn, op, items, cluster, options))


def _map_reduce(
    call: Call,
    fn: Callable[[Item], Result],
    op: Callable[[Result, Result], Result],
    items: Iterable[Item],
    cluster: Cluster | str | Iterable[str] | None,
    options: CallOptions,
) -> Result:
    if _worker.inside:  # the outer job has the cores already
        call.open_out(given := with_defaults(options), fn=fn, op=op)
        result: Result = call.stored(run_serially(fn, op, items, given))
        return result
    return _chosen(cluster, call.deadline)._map_reduce(call, fn, op, items, options)


@shows_options(NOT_FOR_IMAP, progress=False)
def imap(
    fn: Callable[[Item], Result],
    items: Iterable[Item],
    *,
    cluster: Cluster | str | Iterable[str] | None = None,
    **options: Unpack[CallOptions],
) -> Generator[Result, None, None]:
    """`map(fn, items)` in parallel, on a snapshot of the inputs. The map runs only a bounded way ahead of the loop.

    An item's exception is raised after all earlier values. To close or drop the generator cancels the rest.

    cluster: a `Cluster` or its address. By default $TREEFOLD_CLUSTER, or else this machine's cores.
    """
    return start_imap(functools.partial(_chosen, cluster), fn, items, options)


@shows_options(NOT_FOR_PERSIST)
def persist(
    fn: Callable[[Item], Result],
    items: Iterable[Item],
    *,
    live: bool = False,
    cluster: Cluster | str | Iterable[str] | None = None,
    **options: Unpack[CallOptions],
) -> Persisted[Result]:
    """`fn(item)` for each item, left on the nodes. The `Persisted` that it gives serves as the items of later calls.

    A value that is lost is computed again from the inputs of this call, so `fn` must give the same bits each time.

    live: True keeps each value in the worker that built it, so it needs no pickle. It cannot be fetched.
    cluster: a `Cluster` or its address. By default $TREEFOLD_CLUSTER, or else this machine's cores.
    """
    return run_persist(functools.partial(_chosen, cluster), fn, items, options, is_live=live)


def accumulate(
    kernel: Callable[[Item, Any], object],
    items: Iterable[Item],
    *,
    shape: Any,
    dtype: Any = float,
    block: int | None = None,
    **options: Any,
) -> Any:
    """The image that `kernel(item, image)` makes by adding each item in place, with the same bits on any layout.

    Each `block` of consecutive items is added, in order, into zeros of its own. Those images are summed in the tree.

    shape: the image's, or a tuple, list, dict or dataclass of shapes, for a like container of arrays.
    dtype: one type, or a container like `shape`.
    block: by default from 1 for under 1,024 items to 16 for 65,536 or more.
    options: those of `map_reduce`, for which each block is an item. `on_error` needs `block=1`.
    """
    return Call(options.get("timeout")).run(lambda call: _accumulate(call, kernel, items, shape, dtype, block, options))


def _accumulate(
    call: Call, kernel: Any, items: Iterable[Any], shape: Any, dtype: Any, block: int | None, options: Any
) -> Any:
    if not callable(kernel):
        raise TypeError(f"kernel must be callable, not {type(kernel).__name__}; the order is (kernel, items)")
    if options.get("ranks_per_worker") is not None:
        raise TypeError("accumulate takes no ranks_per_worker=, since each rank would add into an image of its own")
    empty = with_scalars(zeros(shape, dtype))  # which also refuses a wrong shape before any work
    if callable(on_error := options.get("on_error")):
        if block != 1:
            raise ValueError("on_error needs block=1, since a kernel that fails may have half added its item")
        options["on_error"] = functools.partial(replace_block, on_error)
    call.open_out(options, kernel=kernel)
    if call.out and "initial" not in options:
        call.out.check(empty)
    held = Zipped.of(items)
    rows = as_sequence(items, {"kernel": kernel}, call.deadline) if held is None else held
    length = block_length(len(rows), block)
    leaves = rows.in_blocks(length) if isinstance(rows, Zipped) else in_blocks(rows, length)
    if not len(rows):
        return call.stored(add(options.get("initial"), empty))
    try:
        cluster = options.pop("cluster", None)
        return _map_reduce(call, functools.partial(add_block, kernel, shape, dtype), add, leaves, cluster, options)
    except BaseException as error:
        count_in_items(error, are_single=min(length, len(rows)) == 1)
        raise


def last_report() -> Report | None:
    """The report of this thread's last call, other than `submit`: where its time went, and what to change."""
    return last_blocking.get()


def _chosen(cluster: Cluster | str | Iterable[str] | None, deadline: float | None) -> Cluster:
    if isinstance(cluster, Cluster):
        return cluster
    address = cluster if isinstance(cluster, str) else ",".join(cluster or ())
    return _default_cluster(address or os.environ.get("TREEFOLD_CLUSTER", ""), deadline)


def _default_cluster(address: str, deadline: float | None) -> Cluster:
    """Kept, so that later calls find their connections, workers and cached inputs warm.

    It connects in a thread of its own, so that each call waits only until its deadline, and no lock is held.
    """
    least, which = os.environ.get("TREEFOLD_MIN_NODES"), (os.getpid(), address)
    if least and not least.isdecimal():
        raise ValueError(f"$TREEFOLD_MIN_NODES must be a whole number, not {least!r}")

    def make() -> Cluster:
        return Cluster(address, min_nodes=int(least) if least else None) if address else Cluster.local()

    def connect() -> None:
        if (first := _defaults.setdefault(which, outcome)) is outcome:
            outcome.settle(make)
        else:
            first.add_done_callback(lambda _: outcome.settle(first.result))

    if (known := _defaults.get(which)) and known.done() and not _is_usable(known, is_embedded=not address):
        _defaults.pop(which, None)  # it is closed once no call uses it
        known = None
    outcome = known or Outcome[Cluster]()
    if not known:
        in_background(connect)
    if not (outcome.done() or outcome._ended.wait(seconds_until(deadline))):
        raise JobTimeout(f"the job timed out before it began, waiting for {address or 'the embedded node to start'}")
    return outcome.result()


def _is_usable(outcome: Outcome[Cluster], *, is_embedded: bool) -> bool:
    """An embedded node may have been killed."""
    return outcome.exception() is None and not (is_embedded and not outcome.result()._session.links.by_node)
