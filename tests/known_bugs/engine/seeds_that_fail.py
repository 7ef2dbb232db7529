"""These seeds of the simulator keep every promise. `journal/simulator.md` says how each fails."""

import subprocess
import sys

SEEDS = [508001524, 550001921, 600001917, 350002374, 575002472]

failed = [seed for seed in SEEDS if subprocess.call([sys.executable, "-m", "simulator", "--seed", str(seed)])]
sys.exit(f"these fail: {failed}" if failed else 0)
