"""EXPECTED: the gradient for the data of the call, or a refusal. The loss stays 0. With --control it does not."""

import operator
import sys
from pathlib import Path

import torch

import treefold

weights = torch.full((1,), float("--control" in sys.argv), requires_grad=True)
Path("gain").write_text("1")
loss = treefold.map_reduce(lambda shot: weights.sum() * float(Path("gain").read_text()), operator.add, range(4))
Path("gain").write_text("20")
try:
    loss.backward()
except treefold.InputChanged:
    sys.exit(0)
assert weights.grad.item() == 4, weights.grad
