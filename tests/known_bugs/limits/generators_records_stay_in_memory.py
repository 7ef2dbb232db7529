"""The caller holds about 256 MiB of a generator's records, so three times as many take it no more memory.

Each kind of record has 1 MB, and runs in new callers with 500 and 1,500 records. With --control they are plain arrays.
"""

import subprocess

from _limits_rig import CONTROL, Node, caller, verdict

JOB = """
import operator, resource, sys
import numpy as np, treefold

address, kind, count, SAMPLES = sys.argv[1], sys.argv[2], int(sys.argv[3]), 125_000

def arrays():
    for shot in range(count):
        yield np.full(SAMPLES, float(shot))

def over_bytearrays():
    for record in arrays():
        yield np.frombuffer(bytearray(record))

def first_sample(record):
    return int((record if isinstance(record, np.ndarray) else record["data"])[0])

got = treefold.map_reduce(first_sample, operator.add, globals()[kind](), cluster=address)
assert got == count * (count - 1) // 2
print(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1000)
"""
node = Node()
kinds = ["arrays"] if CONTROL else ["over_bytearrays"]
peaks = {}
for kind in kinds:
    both = [
        caller(JOB, node.address, kind, count, name=f"job{count}.py", stdout=subprocess.PIPE) for count in (500, 1500)
    ]
    peaks[kind] = [int(each.communicate()[0]) for each in both]
text = "; ".join(f"{kind} {few} and {many} MB" for kind, (few, many) in peaks.items())
verdict(all(many < 1.5 * few for few, many in peaks.values()), f"the caller's peaks for 0.5 and 1.5 GB: {text}")
