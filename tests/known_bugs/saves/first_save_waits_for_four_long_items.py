"""Expected: with items of under half a minute, a kill loses under a minute of work.

Items of 28 s run on two workers. The caller is killed 10 s after the sixth has ended, about 95 s into the job. The
manual admits "just over a minute" for 4 to 7 workers only. In the control there are eight workers.
"""

import time

from _saves_rig import CONTROL, Run, folder, verdict, write

import treefold

PROGRAM = f"""
def shoot(shot):
    time.sleep(28)
    return np.ones(10)

def watch(progress):
    tell(saved=progress.items_saved, done=progress.items_done, seconds=progress.elapsed_s)

with treefold.Cluster.local(nodes=1, workers={8 if CONTROL else 2}, memory="2GB") as cluster:
    cluster.map_reduce(shoot, operator.add, range(1000), checkpoint="saved", progress=watch)
"""

with folder() as place:
    write(job := place / "job.py", PROGRAM)
    caller = Run(job)
    try:
        caller.until(lambda now: getattr(now, "done", 0) >= (24 if CONTROL else 6), 180)
        time.sleep(10)
    finally:
        caller.kill()
    last = caller.now()
    try:
        saved = max(last.saved, len(treefold.read_checkpoint(place / "saved").items))
    except FileNotFoundError:
        saved = 0
got = f"after {last.seconds:.0f} s, {last.done} items were done and {saved} saved"
verdict([got] * (not saved), got)
