"""EXPECTED: the loop's gradient. A hook clips that of a tensor which all items share. The control has no hook."""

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
            shared.register_hook(lambda gradient: gradient.clamp(-1, 1))
        return shared

    weights = torch.zeros(1, requires_grad=True)
    run(lambda shot: (shot * velocity()).sum(), operator.add, range(1, 5)).backward()
    return weights.grad.item()


sys.exit(gradient(treefold.map_reduce) != gradient(lambda fn, op, items: functools.reduce(op, map(fn, items))))
