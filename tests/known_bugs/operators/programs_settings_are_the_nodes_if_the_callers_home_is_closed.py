"""EXPECTED: the loop's answer, if a program reads a hidden file under "~".

The caller's home has mode 700, in the control 755. The node is root without its right to pass modes.
"""

import os
import sys

from _sites_rig import COMPARE, CONTROL, HERE, call, node, write

write("ana/.gain", "2"), write("operator/.gain", "1")
os.system(f"chown -R 54320 ana; chmod {755 if CONTROL else 700} ana")
node(before=["setpriv", "--bounding-set=-dac_override,-dac_read_search"], HOME=f"{HERE}/operator")
script = write("job.py", "import os\ndef fn(i): return int(os.popen('cat ~/.gain').read())" + COMPARE)
sys.exit(call(sys.executable, script, HOME=f"{HERE}/ana"))
