"""After a kill at any write of HDF5's metadata, a rerun with `out=` a netCDF4 variable stores the result.

h5py has made the file, so netCDF adds its dimensions as it first flushes.

It needs a C compiler. With --control the target is the same dataset, opened by h5py.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path += [str(TESTS := Path(__file__).parents[2]), str(TESTS / "storage")]
from test_blocks_and_chunks import KILLED_AT_EACH_WRITE, KILLS_AND_RERUNS, LOOKS_AT_WRITES

folder, library = tempfile.mkdtemp(dir=os.getcwd()), "h5py" if "--control" in sys.argv else "netCDF4"
command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/kill.so"]
subprocess.run(command, input=LOOKS_AT_WRITES + KILLED_AT_EACH_WRITE, text=True, check=True)
command = [sys.executable, "-c", KILLS_AND_RERUNS, library, "100", folder, "0", "foreign"]
sys.exit(subprocess.run(command, env=os.environ | {"LD_PRELOAD": f"{folder}/kill.so"}).returncode)
