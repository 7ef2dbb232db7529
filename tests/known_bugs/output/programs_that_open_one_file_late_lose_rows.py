"""Two workers' fed programs may not overwrite each other's rows, even if they open the file only at their end.

--control has them append.
"""

import functools
import pathlib
import subprocess
import sys
import time

import treefold

INTO = ">>" if "--control" in sys.argv else ">"


@functools.cache
def loader():
    return subprocess.Popen(f'rows=$(cat); echo "$rows" {INTO}rows', shell=True, stdin=subprocess.PIPE, text=True)


with treefold.Cluster.local(1, 2) as cluster:
    try:
        cluster.map_reduce(lambda shot: time.sleep(1) or loader().stdin.write(f"{shot}\n"), max, range(8))
    except treefold.ImpureFunction as error:
        print(error)
        sys.exit(INTO == ">>")
got = len(pathlib.Path("rows").read_text().split())
print(f"got {got} rows and no error; expected 8")
sys.exit(got != 8)
