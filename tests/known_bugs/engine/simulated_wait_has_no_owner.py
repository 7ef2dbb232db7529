"""For one decision, a job whose nodes flap waits for nothing that the simulator can name. It then ends rightly."""

import sys

from simulator.seeds import try_seed

sys.exit(try_seed(50058935) or 0)
