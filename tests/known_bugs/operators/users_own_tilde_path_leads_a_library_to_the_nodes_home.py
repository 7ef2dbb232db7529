"""EXPECTED: "~" is the caller's home (docs/shared-clusters.md).

fn gives pandas the path ~/.survey/gain.csv, and the operator has one too. In the control the folder's name has no dot.
"""

import sys

from _sites_rig import COMPARE, CONTROL, HERE, call, node, write

folder = "survey" if CONTROL else ".survey"
write(f"ana/{folder}/gain.csv", "gain\n2\n")
write(f"operator/{folder}/gain.csv", "gain\n1\n")
node(HOME=f"{HERE}/operator")
script = write(
    "job.py", "import pandas\n" + f"def fn(i): return i * int(pandas.read_csv('~/{folder}/gain.csv').gain[0])" + COMPARE
)
sys.exit(call(sys.executable, script, HOME=f"{HERE}/ana"))
