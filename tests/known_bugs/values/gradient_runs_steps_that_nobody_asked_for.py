"""`autograd.grad(loss, weights)` is the loop's, although an item's own leaf has a step that torch cannot take.

In the control, that leaf needs no gradient.
"""

import operator
import sys

import torch

import treefold

IS_A_LEAF = "--control" not in sys.argv
weights = torch.ones(4, requires_grad=True)


def misfit(shot):
    x = torch.full((4,), shot / 4, requires_grad=IS_A_LEAF)
    features = x.exp()
    features += 1
    return features @ weights


(expected,) = torch.autograd.grad(sum(map(misfit, range(4))), weights)
(got,) = torch.autograd.grad(treefold.map_reduce(misfit, operator.add, range(4)), weights)
print(expected, got)
sys.exit(0 if torch.allclose(expected, got) else 1)
