"""EXPECTED: the loop's gradient for a leaf that only a package holds, or a refusal. The control calls `backward`."""

import importlib
import operator
import os
import sys
from pathlib import Path

import torch

import treefold

(folder := Path("site-packages").resolve()).mkdir(exist_ok=True)
(folder / "layers.py").write_text("import torch\nw = torch.ones(1, requires_grad=True)\ndef apply(x): return x * w")
sys.path.append(str(folder))
os.environ["PYTHONPATH"] = str(folder)
layers = importlib.import_module("layers")
loss = treefold.map_reduce(lambda shot: layers.apply(shot).sum(), operator.add, range(4)) + layers.w.sum()
try:
    if "--control" in sys.argv:
        loss.backward()
    sys.exit(torch.autograd.grad(loss, layers.w)[0].item() != 7)
except treefold.NotSerializable:
    sys.exit(0)
