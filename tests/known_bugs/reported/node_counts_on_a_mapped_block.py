"""A node may drop a block that a busy worker still has mapped, count its memory as free, and so pass `--memory`."""

import subprocess
import sys

sys.exit(subprocess.call([sys.executable, "-m", "simulator", "--seed", "7395"]))
