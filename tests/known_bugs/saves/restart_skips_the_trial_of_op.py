"""Expected: a job whose op is not associative raises NotAssociative, also if it is killed once and resumed.

Eight items of 6 s run on one worker, so each save has one or two. op is `total + x * x`, which suits only a loop.
The caller is killed during the last one. In the control it is not killed.
"""

import time

from _saves_rig import CONTROL, Run, folder, run, until, verdict, write

PROGRAM = """
def residual(shot):
    open(f"begun-{shot}", "w").close()
    time.sleep(6)
    return shot + 1.0

with treefold.Cluster.local(nodes=1, workers=1, memory="1GB") as cluster:
    value = cluster.map_reduce(residual, lambda total, x: total + x * x, range(8), checkpoint="saved")
    tell(value=value, resumed=cluster.last_report.items_resumed)
"""

with folder() as place:
    write(job := place / "job.py", PROGRAM)
    first = Run(job)
    if not CONTROL:
        until(lambda: len([*place.glob("begun-*")]) == 8)
        time.sleep(3)
        first.kill()
    if (last := first.end()).status == -9:
        last = run(job)
got = (last.error or "")[:60] or f"resumed {last.resumed} items and got {last.value} with no error; a loop gives 204.0"
verdict([got] * (last.value != 204 and not got.startswith("NotAssociative")), got)
