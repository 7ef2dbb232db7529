"""op only reads a number from a settings dict, which also holds the script's saver. --control: it holds none."""

import sys

import h5py
import numpy as np

import treefold


def write_image(path, image):
    with h5py.File(path, "w") as f:
        f["image"] = image


CONFIG = {"clip": 10.0, "output": None if "--control" in sys.argv else write_image}


def op(a, b):
    return np.minimum(np.maximum(a, b), CONFIG["clip"])


with treefold.Cluster.local(nodes=1, workers=1) as c:
    try:
        print(c.map_reduce(lambda i: np.full(2, float(i)), op, range(16), timeout=60))
    except treefold.NotAssociative as e:
        print("refused:", str(e)[:90])
        sys.exit(1)
