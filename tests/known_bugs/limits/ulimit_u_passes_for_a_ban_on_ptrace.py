"""Where `ulimit -u` leaves room for a node's eight workers but not for their tracers, a job runs on fewer workers.

The job builds live values. With --control the node has two workers under the same limit: what two halvings give.
"""

import operator
import os
import resource
import sys
import tempfile
import time

if os.geteuid() == 0:  # The limit does not hold root. Another uid is given root's right to read.
    uid, read = 50_000 + os.getpid() % 10_000, "+dac_read_search"
    os.chown(work := tempfile.mkdtemp(dir="."), uid, uid)
    script = os.path.abspath(sys.argv[0])
    os.chdir(work)
    become = [f"--reuid={uid}", f"--regid={uid}", "--clear-groups", f"--inh-caps={read}", f"--ambient-caps={read}"]
    variables = os.environ | {"HOME": os.getcwd(), "TMPDIR": os.getcwd()}
    os.execvpe("setpriv", ["setpriv", *become, sys.executable, script, *sys.argv[1:]], variables)

import psutil
from _limits_rig import CONTROL, Node, family, verdict

import treefold

WORKERS, SHOTS, SPARE = 2 if CONTROL else 8, 32, 14


def build(shot):
    time.sleep(0.2)
    return shot


def threads_of_this_account():
    everyone = (each.info for each in psutil.process_iter(["uids", "num_threads"]))
    return sum(each["num_threads"] or 0 for each in everyone if each["uids"] and each["uids"].real == os.getuid())


node = Node(workers=WORKERS)
cluster = treefold.Cluster(node.address)
cluster.map_reduce(abs, operator.add, [0])  # Both now have their own threads.
most = threads_of_this_account() + SPARE
for member in family(node.process):
    member.rlimit(resource.RLIMIT_NPROC, (most, most))
try:
    got = cluster.map_reduce(
        abs, operator.add, cluster.persist(build, range(SHOTS), live=True, timeout=100), timeout=60
    )
except Exception as error:
    got = repr(error)[:400]
verdict(got == sum(range(SHOTS)), f"{got}, and the loop gives {sum(range(SHOTS))}")
