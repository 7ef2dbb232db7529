"""Expected: while the checkpoint's disk is full, a script of several calls warns and goes on, as does its restart.

Another user fills the disk, which holds only the checkpoint, in the middle of the second of four rounds. That round
warns and ends. In the control the disk is filled in the last round, and freed before the restart. It needs root and
a loop device.
"""

import time

from _saves_rig import CONTROL, Disk, Run, folder, in_a_mount_namespace, run, verdict, write

in_a_mount_namespace()

PROGRAM = """
def gradient(shot):
    time.sleep(0.1)
    return model / (shot + 1)

model, resumed = np.ones(100), []
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    for number in range(4):
        model = model - 0.01 * cluster.map_reduce(gradient, operator.add, range(64), checkpoint="disk/saved", progress=watch)
        resumed.append(cluster.last_report.items_resumed)
        tell(resumed=resumed, saved=0)
tell(value=float(model[0]))
"""  # noqa: E501

with folder() as place, Disk(place, 20) as disk:
    write(job := place / "job.py", PROGRAM)
    (running := Run(job)).until(lambda now: len(now.resumed or ()) >= (3 if CONTROL else 1) and now.saved)
    while running.process.poll() is None:
        disk.fill()
        time.sleep(0.1)
    first = running.end()
    disk.free() if CONTROL else disk.fill()
    again = run(job)
runs = {"the first run": first, "the restart": again}
failures = [
    f"{name} ended after {len(it.resumed or ())} rounds with {it.error}" for name, it in runs.items() if not it.value
]
verdict([each.replace(f"{place}/", "") for each in failures], "both runs ended")
