"""In a notebook I pip-installed a package and used it, or upgraded and reloaded one. Every node is said to differ.

The first is a package whose `__version__` is spelt otherwise than its metadata. Caller and node have the same files.
"""

import sys

from _helper import CONTROL, Project

JOB = """
import importlib, operator, subprocess, treefold
subprocess.run({first!r}, check=True)
import physics
with treefold.Cluster.local(workers=2) as cluster:
    total = cluster.map_reduce(lambda shot: physics.GAIN, operator.add, range(8))
    if {second!r}:
        subprocess.run({second!r}, check=True)
        try:
            cluster.map_reduce(lambda shot: physics.GAIN, operator.add, range(8))
        except treefold.EnvironmentMismatch:  # This one is right.
            importlib.reload(physics)
        total = cluster.map_reduce(lambda shot: physics.GAIN, operator.add, range(8))
    print(total == 8 * physics.GAIN)
"""
spelt, reloaded = Project(), Project()
beta = spelt.wheel("physics", "1.0b1", f"__version__ = '{'1.0b1' if CONTROL else '1.0-beta.1'}'\nGAIN = 1")
spelt.write("job.py", JOB.format(first=beta, second=None))
old, new = (reloaded.wheel("physics", f"{each}.0", f"__version__ = '{each}.0'\nGAIN = {each}") for each in (1, 20))
reloaded.write("job.py", JOB.format(first=old, second=None if CONTROL else new))
print(answers := [spelt.run("job.py"), reloaded.run("job.py")])
sys.exit(answers != ["True", "True"])
