"""Two neighbours return 0 among float32 images, and `op` is `np.add`. With --control it is `operator.add`."""

import operator
import sys

import numpy as np

import treefold

op = operator.add if "--control" in sys.argv else np.add
total = treefold.map_reduce(lambda shot: 0 if shot in (4, 5) else np.ones(3, np.float32), op, range(16), initial=0)
assert total.dtype == np.float32
