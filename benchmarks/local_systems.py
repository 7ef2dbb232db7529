"""Map and reduce on one machine, as each system's documentation has it, and with accumulation by hand.

Each function here starts a system and returns its `map_reduce(fn, op, items)`.
"""

from __future__ import annotations

import functools
import multiprocessing
import os

from benchmarks.systems import on_ray, sum_in_pairs


def serial(_workers):
    return lambda fn, op, items: functools.reduce(op, map(fn, items))


def with_treefold(workers):
    import treefold

    return functools.partial(treefold.Cluster.local(workers=workers).map_reduce, progress=False)


def with_multiprocessing(workers):
    pool = multiprocessing.get_context("forkserver").Pool(workers)
    return lambda fn, op, items: functools.reduce(op, pool.imap(fn, items, chunksize=max(len(items) // 1024, 1)))


def with_joblib(workers):
    from joblib import Parallel, delayed

    def map_reduce(fn, op, items):
        return functools.reduce(op, Parallel(workers, return_as="generator")(delayed(fn)(item) for item in items))

    return map_reduce


def _fold_bag(fn, op, items, **options):
    import dask.bag

    return dask.bag.from_sequence(items).map(fn).fold(op).compute(**options)


def with_dask(workers):
    from distributed import Client

    client = Client(n_workers=workers, threads_per_worker=1, memory_limit=0, dashboard_address=None, host="127.0.0.1")
    return functools.partial(_fold_bag, scheduler=client)


def with_dask_threads(workers):
    """Parallel only where `fn` and `op` release the GIL, but it moves no bytes."""
    return functools.partial(_fold_bag, scheduler="threads", num_workers=workers)


def with_ray(_workers):
    ray = on_ray.join_cluster(os.environ["RAY_ADDRESS"])
    call = ray.remote(lambda function, *args: function(*args))

    def map_reduce(fn, op, items):
        return ray.get(sum_in_pairs([call.remote(fn, item) for item in items], lambda _, a, b: call.remote(op, a, b)))

    return map_reduce


PEERS = {
    "multiprocessing": with_multiprocessing,
    "joblib": with_joblib,
    "dask": with_dask,
    "dask-threads": with_dask_threads,
    "ray": with_ray,
}
STARTERS = {"serial": serial, "treefold": with_treefold, **PEERS}


def _accumulate(fn, in_place_op, block):
    return functools.reduce(in_place_op, map(fn, block))


def by_hand(map_reduce, workers, in_place_op):
    """The same system, given one block of items a worker, which the worker accumulates in place."""

    def blockwise(fn, op, items):
        count = min(workers, len(items))
        blocks = [items[len(items) * k // count : len(items) * (k + 1) // count] for k in range(count)]
        return map_reduce(functools.partial(_accumulate, fn, in_place_op), op, blocks)

    return blockwise
