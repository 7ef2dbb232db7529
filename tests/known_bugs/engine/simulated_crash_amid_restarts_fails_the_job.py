"""A worker crashes while most nodes restart or crash, and the job raises WorkerCrashed, needlessly by the simulator."""

import sys

from simulator.seeds import try_seed

sys.exit(try_seed(87117692) or try_seed(800058823) or 0)
