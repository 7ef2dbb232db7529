"""Each peer as an expert would use it: `fn` is sent once, and blocks of items go to whichever worker is free.

Each function starts a system and returns its `map_reduce(fn, op, items)`. Blocks are subtrees and are folded in pairs,
which keeps growing partials cheap and gives the serial call's bits.
"""

from __future__ import annotations

import copy
import multiprocessing
import os

from benchmarks.local_systems import with_treefold
from benchmarks.systems import on_ray, sum_in_pairs

BLOCKS_A_WORKER = 4  # at least, and less than twice that
_inherited = {}


def fold(op, values):
    """Merges each pair of subtrees as soon as both have come."""
    stack = []
    for count, value in enumerate(values, 1):
        stack.append(value)
        for _ in range((count & -count).bit_length() - 1):
            stack.append(op(stack.pop(-2), stack.pop()))
    while len(stack) > 1:
        stack.append(op(stack.pop(-2), stack.pop()))
    return stack.pop()


def fold_block(functions, block):
    fn, op = functions
    return fold(op, map(fn, block))


def merge(functions, left, right):
    return functions[1](left, right)


def cuts(items, workers):
    width = 1 << max(len(items) // (BLOCKS_A_WORKER * workers), 1).bit_length() - 1
    return [slice(start, start + width) for start in range(0, len(items), width)]


def _fold_inherited(cut):
    return fold_block(_inherited["functions"], _inherited["items"][cut])


def with_multiprocessing(workers):
    """A pool is forked for each call, so neither `fn` nor the items are pickled."""

    def map_reduce(fn, op, items):
        _inherited.update(functions=(fn, op), items=items)
        with multiprocessing.get_context("fork").Pool(workers) as pool:
            return fold(op, pool.imap(_fold_inherited, cuts(items, workers)))

    return map_reduce


def with_joblib(workers):
    from joblib import Parallel, delayed

    def map_reduce(fn, op, items):
        tasks = (delayed(fold_block)((fn, op), items[cut]) for cut in cuts(items, workers))
        return fold(op, Parallel(workers, return_as="generator", batch_size=1)(tasks))

    return map_reduce


class _Opaque:
    """Or Dask would search every item for keys and tasks."""

    def __init__(self, value):
        self.value = value


def _opened(function, *args):
    return function(*(each.value if type(each) is _Opaque else each for each in args))


def with_dask(workers):
    from distributed import Client

    client = Client(n_workers=workers, threads_per_worker=1, memory_limit=0, dashboard_address=None, host="127.0.0.1")

    def map_reduce(fn, op, items):
        functions = client.scatter(_Opaque((fn, op)), broadcast=True, hash=False)

        def submit(function, *args):
            return client.submit(_opened, function, functions, *args, pure=False)

        blocks = [submit(fold_block, _Opaque(items[cut])) for cut in cuts(items, workers)]
        return sum_in_pairs(blocks, lambda _, a, b: submit(merge, a, b)).result()

    return map_reduce


def _merge_read_only(functions, left, right):
    """Ray's arrays are read-only, so an `op` that works in place needs copies."""
    try:
        return merge(functions, left, right)
    except ValueError:
        return merge(functions, *copy.deepcopy((left, right)))


def with_ray(workers):
    ray = on_ray.join_cluster(os.environ["RAY_ADDRESS"])
    remote_fold, remote_merge = ray.remote(fold_block), ray.remote(_merge_read_only)

    def map_reduce(fn, op, items):
        functions = ray.put((fn, op))
        blocks = [remote_fold.remote(functions, items[cut]) for cut in cuts(items, workers)]
        return ray.get(sum_in_pairs(blocks, lambda _, a, b: remote_merge.remote(functions, a, b)))

    return map_reduce


PEERS = {"multiprocessing": with_multiprocessing, "joblib": with_joblib, "dask": with_dask, "ray": with_ray}
STARTERS = {"treefold": with_treefold, **PEERS}
