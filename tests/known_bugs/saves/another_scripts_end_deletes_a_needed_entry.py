"""Expected: the finished calls of a script that has not ended stay in the folder, and its restart resumes them.

One inversion runs twice at once with one folder, for 8 rounds and for 12, so the first 8 calls are the same. The
long run has finished those and is in its tenth round when it is killed. The short one, which was writing its plots,
then ends normally. The long one is started again. In the control the short run is still plotting then.
"""

from _saves_rig import CONTROL, Run, folder, run, verdict, write

PROGRAM = """
def gradient(shot):
    time.sleep(0.01)
    return model / (shot + 1)

model, resumed = np.ones(100), []
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    for number in range(int(sys.argv[1])):
        if number == int(os.environ.get("KILL_IN_ROUND", -1)):
            os.kill(os.getpid(), signal.SIGKILL)
        model = model - 0.01 * cluster.map_reduce(gradient, operator.add, range(32), checkpoint="saved")
        resumed.append(cluster.last_report.items_resumed)
        tell(resumed=resumed)
while sys.argv[1] == "8" and not os.path.exists("plotted"):
    time.sleep(0.1)
tell(value=float(model[0]))
"""

with folder() as place:
    write(job := place / "job.py", PROGRAM)
    short = Run(job, 8)
    try:
        short.until(lambda now: len(now.resumed or ()) == 8)
        killed = run(job, 12, KILL_IN_ROUND=9)
        assert killed.status == -9 and len(killed.resumed) == 9, killed
        if not CONTROL:
            (place / "plotted").touch()
            assert short.end().status == 0
        again = run(job, 12)
    finally:
        short.kill()
got = f"the restart resumed {again.error or again.resumed} items of its rounds"
verdict([f"{got}, expected 32 of each of the first 9"] * ((again.resumed or [])[:9] != [32] * 9), got)
