"""A JAX function that the caller has traced keeps the global that it saw then, as in a loop, or is refused.

With --control the global does not change.
"""

import operator
import sys

import jax

import treefold

gain = 1.0
scaled = jax.jit(lambda shot: gain * shot)
scaled(0.0)
gain = 1.0 if "--control" in sys.argv else 10.0
try:
    got = treefold.map_reduce(lambda shot: float(scaled(float(shot))), operator.add, range(4))
except treefold.JobError:
    sys.exit(0)
assert got == sum(float(scaled(float(shot))) for shot in range(4)), got
