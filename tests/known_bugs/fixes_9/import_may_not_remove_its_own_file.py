"""My module's top level runs a program that removes its own temporary file, or tries out shared memory. The job fails.

Neither touches a file that was there before.
"""

import sys

from _helper import CONTROL, Project

JOB = """
import operator, survey, treefold
with treefold.Cluster.local(workers=2) as cluster:
    print(cluster.map_reduce(survey.fn, operator.add, range(8)))
"""
PROGRAM = """
import subprocess
def probe():
    subprocess.run("t=$(mktemp -p .); echo 1 > $t; rm $t", shell=True, check=True)
"""
MEMORY = """
from multiprocessing.shared_memory import SharedMemory
def probe():
    block = SharedMemory(create=True, size=16)
    block.close()
    block.unlink()
"""
answers = []
for code in (PROGRAM, MEMORY):
    project = Project()
    project.write("job.py", JOB)
    project.write("survey.py", f"{code}\n{'' if CONTROL else 'probe()'}\ndef fn(shot): return shot")
    answers.append(project.run("job.py"))
    print(answers[-1], *(line for line in project.errors.splitlines() if "JobError:" in line))
sys.exit(answers != ["28", "28"])
