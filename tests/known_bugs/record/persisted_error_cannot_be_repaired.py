"""Expected: values that `persist(..., on_error=lambda shot, error: error)` made are computed again when one node of
three is killed.

One shot of 24 is missing, and always raises the same FileNotFoundError. With --control it raises ValueError, which
is not retried.
"""

import operator
import os
import time

from _record_nodes import CONTROL, Node, verdict

import treefold

first = Node("a")
nodes = {"a": first, **{name: Node(name, first) for name in "bc"}}
cluster = treefold.Cluster([node.address for node in nodes.values()], min_nodes=3)
here = os.getcwd()


def load(shot):
    time.sleep(0.1)
    if shot == 5:
        raise (ValueError if CONTROL else FileNotFoundError)("shot5.segy")
    return shot


def keep_the_error(shot, error):
    with open(f"{here}/holder", "w") as note:
        note.write(os.environ["TMPDIR"].partition("node-")[2][0])
    return error


shots = cluster.persist(load, range(24), on_error=keep_the_error)
for lost in range(3):
    try:
        total = cluster.map_reduce(
            lambda shot: 0 if isinstance(shot, Exception) else shot, operator.add, shots, timeout=100
        )
    except treefold.JobError as error:
        verdict(False, f"{type(error).__name__} with {lost} of 3 nodes lost: {error}")
    if lost == 2 or total != 271:
        verdict(total == 271, f"{total} for 271")
    nodes[open("holder").read()].kill()  # noqa: SIM115
