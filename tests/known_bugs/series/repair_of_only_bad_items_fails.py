"""Expected: after one of three nodes is killed, values that `persist(..., on_error=...)` made are computed again, and
the sum is right.

Shots 8 to 15 of 24 have no file, and `on_error` gives 0 for them. The node that loaded the fewest shots is killed.
It fails if all that is lost is stand-ins, so the script makes up to 12 trials. With --control those files are empty
instead, which raises ValueError, an error that is not retried.
"""

import operator
import os
import time
import warnings

from _series_rig import CONTROL, Rig, verdict

warnings.simplefilter("ignore")
BAD, FOLDER = range(8, 16), os.getcwd()
for shot in range(24):
    if CONTROL or shot not in BAD:
        with open(f"{FOLDER}/shot{shot}", "w") as file:
            file.write("" if shot in BAD else str(shot))
expected = sum(shot for shot in range(24) if shot not in BAD)


def ancestors():
    pid = os.getpid()
    while pid > 1:
        yield pid
        with open(f"/proc/{pid}/stat") as file:
            pid = int(file.read().rpartition(")")[2].split()[1])


def loader(log):
    def load(shot):
        time.sleep(0.05)
        with open(f"{FOLDER}/shot{shot}") as file:
            value = int(file.read())
        with open(log, "a") as file:  # so that the script knows which node to kill
            print(*ancestors(), file=file)
        return value

    return load


with Rig(3) as rig, rig.limit(230, "the calls had not ended"):
    cluster, began = rig.cluster, time.monotonic()
    for attempt in range(1, 13):
        log = f"{FOLDER}/loaded{attempt}"
        records = cluster.persist(loader(log), range(24), on_error=lambda shot, error: 0)
        with open(log) as file:
            loaded = [*map(int, file.read().split())]
        victim = min(rig.nodes, key=lambda node: loaded.count(node.process.pid))
        victim.kill()
        answers = []
        for _ in range(2):
            try:
                answers.append(cluster.map_reduce(int, operator.add, records))
            except Exception as error:
                answers.append(f"{type(error).__name__}: {str(error).replace(FOLDER + '/', '')}")
        if failed := [each for each in answers if each != expected]:
            verdict(False, f"trial {attempt}: {len(failed)} of 2 later calls gave, for {expected}: {failed[0]}")
        if time.monotonic() > began + 120:
            break
        victim.start()
        victim.wait_until_it_listens()
        time.sleep(2)
verdict(True, "each sum was right")
