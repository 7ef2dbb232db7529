"""A restart whose script empties the log has the saved items' records, or is refused. Redirected prints are alike.

--control appends to the log.
"""

import logging
import operator
import os
import pathlib
import subprocess
import sys

import treefold

IS_CONTROL = "--control" in sys.argv
if "--killed" not in sys.argv:
    subprocess.run([sys.executable, *sys.argv, "--killed"], check=True)
logging.basicConfig(filename="qc.log", filemode="a" if IS_CONTROL else "w")
treefold.map_reduce(lambda shot: logging.warning("rms of %d", shot) or 0, operator.add, range(8), checkpoint="saved")
if "--killed" in sys.argv:
    os._exit(0)
got, expected = pathlib.Path("qc.log").read_text().count("rms of"), 8
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
