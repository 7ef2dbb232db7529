"""fn writes each shot's output with h5py's mode "a", or links the model into place if it is not there yet.

Nothing has changed, and the next run starts afresh.
"""

import sys

from _helper import CONTROL, Project

JOB = """
import operator, os, h5py, treefold
def fn(shot):
    {}
    return shot
with treefold.Cluster.local(workers=2) as cluster:
    print(cluster.map_reduce(fn, operator.add, range(8), checkpoint="../saved"))
"""
LINK = 'os.symlink("../job.py", f"out/{shot}")'
FORMS = [
    f'h5py.File(f"out/{{shot}}.h5", "{"w" if CONTROL else "a"}").close()',
    LINK if CONTROL else f'os.path.exists(f"out/{{shot}}") or {LINK}',
]
resumed = []
for form in FORMS:
    project = Project()
    project.write("job.py", JOB.format(form))
    (project.folder / "out").mkdir()
    assert project.run("job.py") == project.run("job.py") == "28", project.errors
    print(project.errors.strip()[-90:])
    resumed.append("resuming with 8 of 8" in project.errors)
sys.exit(not all(resumed))
