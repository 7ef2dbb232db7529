"""After the script has rewritten a file and cleared a library's cache, a warm worker sees the new file too.

The library reads it through the C library. With --control it uses `open`.
"""

import importlib
import os
import sys
from pathlib import Path

import treefold

READ = "open(path).read()" if "--control" in sys.argv else "read(path)"
(folder := Path("site-packages").resolve()).mkdir(exist_ok=True)
(folder / "gains.py").write_text(f"""
import ctypes, os
cache = {{}}
def read(path):
    text = os.read(descriptor := ctypes.CDLL(None).open(path.encode(), 0), 9)
    os.close(descriptor)
    return text
def gain(path):
    if path not in cache:
        cache[path] = int({READ})
    return cache[path]
""")
sys.path.append(str(folder))
os.environ["PYTHONPATH"] = str(folder)
gains, got = importlib.import_module("gains"), []
with treefold.Cluster.local(1, 1) as cluster:
    for gain in 1, 20:
        Path("gain.txt").write_text(str(gain))
        gains.cache.clear()
        got.append(cluster.map_reduce(lambda shot: gains.gain("gain.txt"), max, range(4)))
assert got == [1, 20], got
