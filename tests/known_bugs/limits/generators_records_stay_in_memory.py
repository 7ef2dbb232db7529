"""The caller holds about 256 MiB of a generator's records, so three times as many take it no more memory.

Each kind of record has 1 MB, and runs in new callers with 500 and 1,500 records. With --control they are plain arrays.
"""

import subprocess

from _limits_rig import CONTROL, Node, caller, verdict

JOB = """
import io, operator, resource, sys
import numpy as np, pandas as pd, treefold

address, kind, count, SAMPLES = sys.argv[1], sys.argv[2], int(sys.argv[3]), 125_000

def arrays():
    for shot in range(count):
        yield np.full(SAMPLES, float(shot))

def from_bytes():  # as `np.frombuffer(file.read(n))`
    for record in arrays():
        yield np.frombuffer(io.BytesIO(record.tobytes()).read())

def refilled():  # as segyio's iterators
    buffer = np.empty(SAMPLES)
    for shot in range(count):
        buffer[:] = shot
        yield buffer

def frames():  # as `pd.read_csv(path, chunksize=n)`
    for record in arrays():
        yield pd.DataFrame({"data": record})

def with_one_geometry():
    geometry = {"dx": 12.5, "dt": 0.004}
    for record in arrays():
        yield {"data": record, "geometry": geometry}

def rows_of_blocks():
    for first in range(0, count, 10):
        yield from np.arange(first, first + 10.0)[:, None] * np.ones(SAMPLES)

def first_sample(record):
    return int((record if isinstance(record, np.ndarray) else record["data"])[0])

got = treefold.map_reduce(first_sample, operator.add, globals()[kind](), cluster=address)
assert got == count * (count - 1) // 2
print(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000)
"""
node = Node()
kinds = ["arrays"] if CONTROL else ["from_bytes", "refilled", "frames", "with_one_geometry", "rows_of_blocks"]
peaks = {}
for kind in kinds:
    both = [
        caller(JOB, node.address, kind, count, name=f"job{count}.py", stdout=subprocess.PIPE) for count in (500, 1500)
    ]
    peaks[kind] = [int(each.communicate()[0]) for each in both]
text = "; ".join(f"{kind} {few} and {many} MB" for kind, (few, many) in peaks.items())
verdict(all(many < 1.5 * few for few, many in peaks.values()), f"the caller's peaks for 0.5 and 1.5 GB: {text}")
