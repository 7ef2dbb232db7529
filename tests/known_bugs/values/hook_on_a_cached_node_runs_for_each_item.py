"""EXPECTED: the loop's gradient. A hook on a node that all items share clips it. The control has no hook."""

import functools
import operator
import sys

import torch

import treefold


def gradient(run):
    @functools.cache
    def velocity():
        shared = weights.exp()
        if "--control" not in sys.argv:
            shared.grad_fn.register_prehook(lambda seeds: (seeds[0].clamp(-1, 1),))
        return shared

    weights = torch.zeros(1, requires_grad=True)
    run(lambda shot: (shot * velocity()).sum(), operator.add, range(1, 5)).backward()
    return weights.grad.item()


sys.exit(gradient(treefold.map_reduce) != gradient(lambda fn, op, items: functools.reduce(op, map(fn, items))))
