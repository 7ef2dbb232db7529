"""Expected: a script that gives each round a log of its own, opened with "a", resumes after each of two kills.

That is the changelog's remedy for a log that grows. Only the items log: the script writes nothing there. In the
control the logger "treefold" does not propagate, so the library's own note that a call resumes stays out of the
round's log.
"""

from _saves_rig import CONTROL, folder, run, verdict, write

PROGRAM = f"""
import logging

def gradient(shot):
    logging.info("shot %d", shot)
    return model / (shot + 1)

logging.getLogger("treefold").propagate = {not CONTROL}
model, resumed = np.ones(100), []
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    for number in range(4):
        if number == int(sys.argv[1]):
            os.kill(os.getpid(), signal.SIGKILL)
        logging.basicConfig(filename=f"round-{{number}}.log", filemode="a", level=logging.INFO, force=True)
        model = model - 0.01 * cluster.map_reduce(gradient, operator.add, range(32), checkpoint="saved")
        resumed.append(cluster.last_report.items_resumed)
        tell(resumed=resumed)
tell(value=float(model[0]))
"""

with folder() as place:
    write(job := place / "job.py", PROGRAM)
    runs = [run(job, killed_in_round) for killed_in_round in (1, 2, -1)]
    print([each.resumed for each in runs])
    got = (runs[-1].error or f"the second restart resumed {runs[-1].resumed}").replace(f"{place}/", "")[:150]
verdict([got] * (runs[-1].resumed != [32, 32, 0, 0]), got)
