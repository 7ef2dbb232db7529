"""A job whose items write fails after a fault in a repeat, although the simulator has a node that could map it."""

import sys

from simulator.seeds import try_seed

sys.exit(try_seed(100058899) or 0)
