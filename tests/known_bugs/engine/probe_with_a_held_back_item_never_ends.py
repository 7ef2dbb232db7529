"""Of two items one is bad, and only one node is live. Its probe never ends. --control: a like seed that passes."""

import sys

from simulator.seeds import try_seed

sys.exit(try_seed(275006073 if "--control" in sys.argv else 75006088) or 0)
