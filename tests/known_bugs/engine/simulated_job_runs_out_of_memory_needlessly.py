"""Under faults, a job raises OutOfMemory for an item although the simulator finds no need for that."""

import sys

from simulator.seeds import try_seed

sys.exit(try_seed(500018529) or try_seed(500058975) or 0)
