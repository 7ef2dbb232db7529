"""EXPECTED: an inversion resumes although $TOLD, which `install` inherits but never reads, differs by run.

Each round writes model.txt, and each shot copies it into a work folder with `install`. No code takes a file's times.
Every run is killed after it has mapped two rounds, as by a time limit, so six rounds should take three runs. In the
control the shot copies the file with shutil.
"""

from _saves_rig import CONTROL, folder, run, verdict, write

PROGRAM = f"""
import shutil, subprocess, tempfile

def gradient(shot):
    with tempfile.TemporaryDirectory() as work:
        {'shutil.copy("model.txt", work)' if CONTROL else 'subprocess.run(["install", "model.txt", work])'}
        return np.loadtxt(work + "/model.txt") / (shot + 1)

model, resumed = np.ones(10), []
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    for number in range(6):
        if resumed.count(0) == 2:
            os.kill(os.getpid(), signal.SIGKILL)
        np.savetxt("model.txt", model)
        model = model - 0.01 * cluster.map_reduce(gradient, operator.add, range(16), checkpoint="saved")
        resumed.append(cluster.last_report.items_resumed)
        tell(resumed=resumed)
tell(value=float(model[0]))
"""

with folder() as place:
    write(job := place / "job.py", PROGRAM)
    runs = [run(job)]
    while runs[-1].value is None and len(runs) < 5:
        runs.append(run(job))
got = f"{len(runs)} runs resumed {[each.error or each.resumed for each in runs]} items of their rounds"
verdict([f"{got}, and the script has not ended"] * (runs[-1].value is None), got)
