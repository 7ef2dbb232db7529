"""Under `on_error`, a bad item waits for a second node, while the only sound one keeps the job in its queue."""

import sys

from simulator.seeds import try_seed

sys.exit(try_seed(75059044) or 0)
