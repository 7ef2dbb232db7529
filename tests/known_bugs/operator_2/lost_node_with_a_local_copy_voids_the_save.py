"""A job must resume on one of its two nodes, when each has its own, identical and untouched, copy of a file.

`scratch/model` lies on each machine's own disk (a bind mount), as a staged model or /usr/share/zoneinfo does. The
caller is killed, one node is retired, and the job is started again. --control keeps both nodes.
"""

import os
import shutil
import time

import _saving as runs

BODY = """
    def fn(item):
        with open("scratch/model") as file:
            return int(file.read())
"""


def machine(disk):
    unshare = ["unshare", "--mount", *["--map-root-user"] * bool(os.geteuid())]
    mount = f'mount --bind {place / disk} {place}/scratch && exec "$@"'
    return runs.node(key, prefix=[*unshare, "sh", "-c", mount, "-"])


with runs.folder() as place:
    key = runs.new_key()
    (place / "scratch").mkdir()
    (place / "scratch/model").write_text("1")
    for disk in ("one", "two"):
        time.sleep(0.05)
        shutil.copytree(place / "scratch", place / disk)  # as `rsync -a` does, it keeps the time of writing
    runs.program(place, BODY)
    with machine("one") as one, machine("two") as two:
        killed = runs.run(place, "killed", one.address, two.address, TREEFOLD_KEY=key)
        again = runs.run(place, "whole", one.address, *[two.address] * runs.CONTROL, TREEFOLD_KEY=key)
    assert killed.saved and again.value == "64", (killed, again)
print(again.log.strip())
text = f"{killed.saved} items were saved and {again.resumed} resumed"
runs.verdict([text] * (again.resumed < killed.saved), text)
