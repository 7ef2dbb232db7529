"""A call begins on a worker that did without a package for an earlier job, and then needs a new worker.

--control: the earlier job ends first.
"""

import operator
import os
import sys
import tempfile
import time
from pathlib import Path

import treefold

folder = tempfile.TemporaryDirectory()
(site := Path(folder.name, "site")).mkdir()
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(site), os.environ.get("PYTHONPATH")]))


def install(name, text):
    (site / f"{name}.py").write_text(text)
    (info := site / f"{name}-1.dist-info").mkdir()
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: 1\n")
    (info / "RECORD").write_text(f"{name}.py,,\n")


def build(note="", waits_for=""):
    import front

    (site.parent / note).touch()
    wait_for(waits_for)
    time.sleep(0.1)
    return {front.BUILD}


def ends_one_worker(i):
    if i == 5 and not (site.parent / "go").exists():
        (site.parent / "go").touch()
        os._exit(1)
    return build()


def wait_for(note):
    while not (site.parent / note).exists():
        time.sleep(0.01)


install("front", "try:\n    from wavelib import BUILD\nexcept ImportError:\n    BUILD = 0")
with treefold.Cluster.local(nodes=1, workers=2) as cluster:
    earlier = cluster.submit(lambda notes: build(*notes), operator.or_, [("first", "go"), ("second", "first")])
    wait_for("second")
    time.sleep(1)
    install("wavelib", "BUILD = 1")
    if "--control" in sys.argv:
        (site.parent / "go").touch()
        earlier.result()
    print(builds := cluster.map_reduce(ends_one_worker, operator.or_, range(40)))
sys.exit(len(builds) != 1)
