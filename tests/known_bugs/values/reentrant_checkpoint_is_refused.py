"""A shot that passes the model through torch's reentrant `checkpoint` has the loop's gradient.

The control is not reentrant.
"""

import operator
import sys

import torch
from torch.utils.checkpoint import checkpoint

import treefold


def gradient(run):
    velocity = torch.linspace(1, 2, 5, dtype=torch.float64, requires_grad=True)

    def misfit(shot):
        return (
            checkpoint(lambda model: (model * shot).sin(), velocity, use_reentrant="--control" not in sys.argv)
            .square()
            .sum()
        )

    run(misfit, operator.add, range(6)).backward()
    return velocity.grad


wanted = gradient(lambda fn, op, items: sum(map(fn, items)))
with treefold.Cluster.local(workers=2) as cluster:
    assert torch.allclose(gradient(cluster.map_reduce), wanted)
