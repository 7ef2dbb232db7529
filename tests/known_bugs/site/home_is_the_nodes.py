"""Expected: an fn that looks under "~" gives the loop's answer, or an error, on a node with a home of its own.

Every group's cluster has such nodes: theirs is the account `treefold`, or that of whoever ran `up --adapt`. The
caller's home is there, and open to them. In the control the node has the caller's $HOME.
"""

import glob
import operator
import os
from pathlib import Path

import _site_rig as rig
import numpy as np

import treefold

if not os.environ.get("SITE_RIG_INSIDE"):
    os.environ["HOME"] = os.path.abspath("home/ana")  # before Python starts again, as a login sets it
rig.enter()


def traces(shot):
    return len(glob.glob(os.path.expanduser(f"~/survey/shot{shot}-*.sgy")))


def corrected(shot):
    path = Path.home() / "statics" / f"{shot}.txt"
    return shot + (int(path.read_text()) if path.exists() else 0)


def scaled(shot):
    return shot * float(np.load(Path("~/gain.npy").expanduser()))


for folder in ("ana/survey", "ana/statics", "ben"):
    os.makedirs(f"home/{folder}")
for shot in range(8):
    Path(f"home/ana/survey/shot{shot}-a.sgy").touch()
    Path(f"home/ana/statics/{shot}.txt").write_text("100")
np.save("home/ana/gain.npy", 2.0)
np.save("home/ben/gain.npy", 3.0)

home = os.path.abspath("home/ana" if rig.CONTROL else "home/ben")
node = rig.node("--listen", "127.0.0.1:0", "--workers", "2", before=["env", f"HOME={home}"])
wrong = []
with treefold.Cluster(node.address) as cluster:
    for fn in (traces, corrected, scaled):
        try:
            got = cluster.map_reduce(fn, operator.add, range(8), timeout=60)
        except (treefold.JobError, OSError) as error:
            print(fn.__name__, "raised", repr(error))
            continue
        if got != (expected := sum(map(fn, range(8)))):
            wrong.append(f"{fn.__name__} gave {got} for {expected}")
rig.verdict(wrong and f"with no error, {'; '.join(wrong)}")
