"""`treefold.map_reduce`, and the cluster that it uses when it is given none."""

import functools
import os
import threading
import weakref
from collections.abc import Callable, Iterable
from typing import Any

from . import _worker
from ._driver.cluster import Cluster, Item, ProgressOption, Result, Scratch
from ._fold.accumulate import add_block, blocks, with_scalars, zeros
from ._fold.initial import NO_INITIAL
from ._fold.serial import serial_map_reduce
from ._report.report import Report
from ._ship.iterators import as_sequence
from ._values.add import add

_lock = threading.Lock()
_defaults: dict[tuple[int, str], Cluster] = {}
_last_used: list[weakref.ref[Cluster]] = []


def map_reduce(
    fn: Callable[[Item], Result],
    op: Callable[[Result, Result], Result],
    items: Iterable[Item],
    *,
    initial: Any = NO_INITIAL,
    cluster: Cluster | str | None = None,
    progress: ProgressOption = None,
    timeout: float | None = None,
    threads_per_worker: int = 1,
    rebalance: bool = True,
    costs: Iterable[float] | None = None,
    speculate: bool = False,
    retries: int = 2,
    scratch: Scratch = False,
    setup: Callable[[], object] | None = None,
    verify: int = 0,
    check_op: bool = True,
) -> Result:
    """`functools.reduce(op, map(fn, items))` in parallel, with the bits of `serial_map_reduce` on any cluster.

    `fn` and `op` must give the same bits for the same arguments, and `fn` may run again although it counts once.

    initial: the result is `op(initial, root)`, or `initial` itself if there are no items.
    cluster: a `Cluster` or its address. By default $TREEFOLD_CLUSTER, or else this machine's cores.
    progress: True, False, or a callback that takes a `Progress`. By default a bar on a terminal or in a notebook.
    timeout: seconds after which the call raises `JobTimeout`.
    threads_per_worker: the size of each worker's BLAS and OpenMP pools. It can change the bits of `fn`.
    rebalance: False keeps to one partial a node, even if that leaves cores idle.
    costs: what each item is expected to cost, in any unit. Only a hint; by default, what the last such call showed.
    speculate: True lets an item that is slow run on a second node at the same time.
    retries: the attempts after the first at an item that crashes its worker, or raises `OSError` or `MemoryError`.
    scratch: the captured objects that `fn` may change with no check and no warning, or True for all.
    setup: a function that each worker calls before its first item, for a setting that does not travel.
    verify: how many items to map in this process too. A difference raises `EnvironmentMismatch`.
    check_op: False if `op` depends on the grouping, and the tree's value is wanted.
    """
    if _worker.inside:  # the outer job has the cores already
        result: Result = serial_map_reduce(fn, op, items, initial=initial, setup=setup, check_op=check_op)
        return result
    if not isinstance(cluster, Cluster):
        cluster = _default_cluster(cluster or os.environ.get("TREEFOLD_CLUSTER", ""))
    _last_used[:] = [weakref.ref(cluster)]
    return cluster.map_reduce(
        fn,
        op,
        items,
        initial=initial,
        progress=progress,
        timeout=timeout,
        threads_per_worker=threads_per_worker,
        rebalance=rebalance,
        costs=costs,
        speculate=speculate,
        retries=retries,
        scratch=scratch,
        setup=setup,
        verify=verify,
        check_op=check_op,
    )


def accumulate(
    kernel: Callable[[Item, Any], object],
    items: Iterable[Item],
    *,
    shape: Any,
    dtype: Any = float,
    block: int | None = None,
    **options: Any,
) -> Any:
    """The image that `kernel(item, image)` makes by adding each item in place, with the same bits on any cluster.

    Each `block` of consecutive items is added, in order, into zeros of its own. Those images are summed in the tree.

    shape: the image's, or a tuple, list, dict or dataclass of shapes, for a like container of arrays.
    dtype: one type, or a container like `shape`.
    block: by default from 1 for under 1,024 items to 16 for 65,536 or more.
    options: those of `map_reduce`, for which each block is an item.
    """
    if not callable(kernel):
        raise TypeError(f"kernel must be callable, not {type(kernel).__name__}; the order is (kernel, items)")
    empty = with_scalars(zeros(shape, dtype))  # which also refuses a wrong shape before any work
    if not (leaves := blocks(as_sequence(items, {"kernel": kernel}), block)):
        return add(options.get("initial"), empty)
    return map_reduce(functools.partial(add_block, kernel, shape, dtype), add, leaves, **options)


def last_report() -> Report | None:
    """The report of the last `map_reduce` or `accumulate`: where its time went, and what to change."""
    return cluster.last_report if _last_used and (cluster := _last_used[0]()) else None


def _default_cluster(address: str) -> Cluster:
    """Kept, so that later calls find their connections, workers and cached inputs warm."""
    with _lock:
        which = (os.getpid(), address)
        if not address and which in _defaults and not _defaults[which]._session.links.by_node:
            _defaults.pop(which).close()  # the embedded node has been killed
        if which not in _defaults:
            least = os.environ.get("TREEFOLD_MIN_NODES")
            if least and not least.isdecimal():
                raise ValueError(f"$TREEFOLD_MIN_NODES must be a whole number, not {least!r}")
            _defaults[which] = Cluster(address, min_nodes=int(least) if least else None) if address else Cluster.local()
        return _defaults[which]
