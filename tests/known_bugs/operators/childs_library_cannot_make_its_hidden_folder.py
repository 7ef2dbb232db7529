"""EXPECTED: "Libraries keep their hidden folders and caches in the node's home" (docs/shared-clusters.md).

The node is root without its right to pass modes. In the control the caller has the node's home.
"""

import os
import sys

from _sites_rig import COMPARE, CONTROL, HERE, call, node, write

os.system("mkdir ana operator; chown 54320 ana")
write("solver", "#!/bin/sh -e\nmkdir -p ~/.solver/cache; echo $1")
node(before=["setpriv", "--bounding-set=-dac_override,-dac_read_search"], HOME=f"{HERE}/operator")
script = write(
    "job.py", "import subprocess\n" + "def fn(i): return int(subprocess.check_output(['./solver', str(i)]))" + COMPARE
)
sys.exit(call(sys.executable, script, HOME=f"{HERE}/{'operator' if CONTROL else 'ana'}"))
