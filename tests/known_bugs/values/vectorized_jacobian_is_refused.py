"""torch's `jacobian(vectorize=True)` of a sum of arrays is the loop's.

The control is not vectorized.
"""

import operator
import sys

import torch

import treefold


def jacobian(run):
    def stack(velocity):
        return run(lambda shot: (velocity * shot).sin(), operator.add, range(4))

    return torch.autograd.functional.jacobian(
        stack, torch.linspace(1, 2, 3, dtype=torch.float64), vectorize="--control" not in sys.argv
    )


wanted = jacobian(lambda fn, op, items: sum(map(fn, items)))
with treefold.Cluster.local(workers=2) as cluster:
    assert torch.allclose(jacobian(cluster.map_reduce), wanted)
