"""A node that comes back gives up the items that others have begun, also if those others are being drained (F2).

One of two nodes is paused, and the other begins its items. That one is then drained, which lets its items finish, and
the first comes back. Both answer from then on. In the control nothing is drained.
"""

import logging
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from _core_nodes import Nodes, family, finish, wait_until

import treefold

COUNT, LONG_S, GRACE_S = 4, 20, 5


def shot(item, folder):
    end = time.monotonic() + (LONG_S if item >= 2 else 1)
    with open(f"{folder}/{item}.{os.getppid()}", "a", buffering=1) as file:
        while (now := time.monotonic()) < end:
            file.write(f"{now}\n")
            time.sleep(0.1)
    return 1


def signs_of_life(folder, item):
    names = [name for name in os.listdir(folder) if name.startswith(f"{item}.")]
    return {int(name.split(".")[1]): [*map(float, open(f"{folder}/{name}").read().split())] for name in names}


if __name__ == "__main__":
    logging.getLogger("treefold").setLevel(logging.ERROR)
    folder, drain = os.path.abspath(tempfile.mkdtemp(dir=".")), None
    with Nodes(2, workers=2, memory="500MB") as nodes:
        job = nodes.connect().submit(lambda item: shot(item, folder), treefold.add, range(COUNT), timeout=120)
        assert wait_until(lambda: signs_of_life(folder, 3), 30)
        paused = int(next(iter(signs_of_life(folder, 3))) in family(nodes.processes[1].pid))
        nodes.signal(paused, signal.SIGSTOP)
        assert wait_until(lambda: len(signs_of_life(folder, 3)) == 2, 30)
        if "--control" not in sys.argv:
            other = nodes.addresses[1 - paused]
            command = [sys.executable, "-m", "treefold", "drain", other]
            drain = subprocess.Popen(command, env={**os.environ, "TREEFOLD_KEY": nodes.key})
        time.sleep(4)
        nodes.signal(paused, signal.SIGCONT)
        back_at = time.monotonic()
        assert job.result() == COUNT
        if drain:
            drain.wait(60)
    both_s = min(max(times) for times in signs_of_life(folder, 3).values()) - back_at
    shutil.rmtree(folder)
    finish(
        both_s < GRACE_S,
        f"got item 3 on both nodes for {max(both_s, 0):.1f} s after the return; expected under {GRACE_S} s",
    )
