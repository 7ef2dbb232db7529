"""In this seed of the simulator, a job with a bad item ends. See `journal/simulator.md`."""

import subprocess
import sys

sys.exit(subprocess.call([sys.executable, "-m", "simulator", "--seed", "175002658"]))
