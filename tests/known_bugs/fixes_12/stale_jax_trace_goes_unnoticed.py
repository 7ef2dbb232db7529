"""A jitted function that keeps an earlier value gives another answer in workers than in the loop, with no error.

One is called under `jax.vmap` and reads an array that was changed in place. The other is called inside
`with jax.default_matmul_precision(...)` and reads a global. `--control` calls both plainly, and they are refused.
"""

import operator
import sys

import jax
import jax.numpy as jnp
import numpy as np

import treefold

CONTROL = "--control" in sys.argv
weights, scale = np.ones(1, "f4"), 1.0
weigh, stretch = jax.jit(lambda x: x * weights), jax.jit(lambda x: x * scale)


def batched(shot):
    return float((weigh if CONTROL else jax.vmap(weigh))(jnp.ones(3) * shot).sum())


def precise(shot):
    with jax.default_matmul_precision(None if CONTROL else "highest"):
        return float(stretch(jnp.ones(3) * shot).sum())


batched(1), precise(1)
weights[:], scale, wrong = 5, 5.0, False
with treefold.Cluster.local(workers=2) as cluster:
    for fn in (batched, precise):
        try:
            got, wanted = cluster.map_reduce(fn, operator.add, range(4)), sum(map(fn, range(4)))
        except treefold.NotSerializable:
            print(f"{fn.__name__} is refused")
        else:
            print(f"{fn.__name__}: got {got}, and the loop gives {wanted}")
            wrong |= got != wanted
sys.exit(int(wrong))
