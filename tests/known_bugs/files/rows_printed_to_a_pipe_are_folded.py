"""`python script.py >rows.csv` gets the rows that fn prints, without tags or folding.

--control calls `serial_map_reduce`.
"""

import operator
import subprocess
import sys

import treefold

IS_CONTROL = "--control" in sys.argv
if "--prints" in sys.argv:
    run = treefold.serial_map_reduce if IS_CONTROL else treefold.map_reduce
    sys.exit(run(lambda shot: print("dead") or 0, operator.add, range(8)))
rows = subprocess.check_output([sys.executable, *sys.argv, "--prints"], text=True).splitlines()
got, expected = rows.count("dead"), 8
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
