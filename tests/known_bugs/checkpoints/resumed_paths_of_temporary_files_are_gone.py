"""A restart does not return the paths of temporary files that are gone.

--control makes them in the working folder, and is refused.
"""

import operator
import os
import subprocess
import sys
import tempfile

import treefold

IS_CONTROL = "--control" in sys.argv
if "--killed" not in sys.argv:
    subprocess.run([sys.executable, *sys.argv, "--killed"], check=True)


def fn(shot):
    with tempfile.NamedTemporaryFile(delete=False, dir="." if IS_CONTROL else None) as file:
        file.write(b"image")
    return [file.name]


try:
    paths = [*filter(os.path.exists, treefold.map_reduce(fn, operator.add, range(8), checkpoint="saved"))]
except treefold.InputChanged:
    sys.exit()
for path in paths:
    os.remove(path)
if "--killed" in sys.argv:
    os._exit(0)
got, expected = len(paths), 8
print(f"got {got}; expected {expected}")
sys.exit(got != expected)
