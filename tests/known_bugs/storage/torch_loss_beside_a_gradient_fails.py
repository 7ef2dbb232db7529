"""Expected: `(loss, gradient)` from torch, with out=(None, target), gives the loss and stores the gradient.

The loss is a tensor with no axes, as torch makes it. The same call works without out=. With --control it is a
float.
"""

import _storage_rig as rig
import numpy as np
import torch
import zarr

import treefold

IS_FLOAT = rig.CONTROL


def evaluate(shot):
    model = torch.ones(100, 100, requires_grad=True)
    loss = ((model - shot) ** 2).sum()
    loss.backward()
    return loss.item() if IS_FLOAT else loss.detach(), model.grad


target = zarr.create_array("gradient.zarr", shape=(100, 100), dtype="f4")
with treefold.Cluster.local(1, 1, "2GB") as cluster:
    loss, gradient = cluster.map_reduce(evaluate, treefold.add, range(8))
    try:
        returned, _ = cluster.map_reduce(evaluate, treefold.add, range(8), out=(None, target), timeout=120)
        problem = "" if returned == loss and np.array_equal(target[...], gradient) else "other values"
    except treefold.JobError as error:
        problem = repr(error)
rig.verdict(problem)
