"""The right answer, from the contract's own words. Nothing here comes from treefold."""

import numpy as np

from soak import features, jobs, work
from soak.record import fingerprint


def tree(fn, op, items):
    """A range of n > 1 items splits after the largest power of two below n."""
    if len(items) == 1:
        return fn(items[0])
    split = 1
    while 2 * split < len(items):
        split *= 2
    return op(tree(fn, op, items[:split]), tree(fn, op, items[split:]))


def add_leaves(left, right):
    if isinstance(left, dict):
        return {key: add_leaves(left[key], right[key]) for key in left}
    if isinstance(left, list | tuple):
        return type(left)(map(add_leaves, left, right))
    return left + right


def dense_window(data, offset, shape):
    image = np.zeros(shape, data.dtype)
    image[tuple(slice(start, start + length) for start, length in zip(offset, data.shape, strict=True))] += data
    return image


def expected(spec: jobs.Spec) -> str:
    """The fingerprint of the job's result, with every item starting from the caller's state, and without any draws."""
    records = features.make_chain(chain, range(spec["count"])) if (chain := spec["chain"]) else None
    inputs = jobs.make_model(spec["model"]), records or jobs.make_records(spec["records"])
    job = jobs.build(spec | {"habit": ""}, *inputs, add=add_leaves, window=dense_window, read_file=lambda: spec["file"])

    def value_of(item):
        index = item[0] if isinstance(item, tuple) else item
        return job.on_error(item, None) if work.is_bad(spec, index) else job.fn(item)

    root = tree(value_of, job.op, list(job.items))
    value = job.op(job.initial["initial"], root) if job.initial else root
    return fingerprint(value % work.DRAW_UNIT if spec["kind"] == "unseeded" else value)


def expected_value(chain: jobs.Spec, index: int) -> str:
    ((_, value),) = features.make_chain(chain, [index])
    return fingerprint(value)
