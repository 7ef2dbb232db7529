"""Expected: a resumed call's result leads to all its items' files, or the restart raises InputChanged.

Each shot writes its gather with `tempfile`, and notes where in lists/SHOT.txt, or makes a symbolic link to it. The
caller is killed half way, the machine's $TMPDIR is cleared as at a requeue, and the script runs again. It then adds
up the gathers that it finds. In the control $TMPDIR is left alone.
"""

import shutil

from _saves_rig import CONTROL, folder, run, verdict, write

PROGRAM = """
import glob, tempfile

HOW = sys.argv[1]

def shoot(shot):
    time.sleep(0.08)
    np.save((work := tempfile.mkdtemp()) + "/gather.npy", np.ones(1))
    if os.path.lexists(note := f"lists/{shot}.txt"):
        os.remove(note)
    if HOW == "link":
        os.symlink(work, note)
    else:
        with open(note, "w") as file:
            file.write(work)
    return [note]

os.makedirs("lists", exist_ok=True)
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    notes = cluster.map_reduce(shoot, operator.add, range(64), checkpoint="saved", progress=watch)
    tell(resumed=cluster.last_report.items_resumed)
folders = notes if HOW == "link" else [open(note).read() for note in notes]
tell(value=sum(float(np.load(path)[0]) for each in folders for path in glob.glob(each + "/*.npy")))
"""

complaints = []
for how in ("text", "link"):
    with folder() as place:
        write(job := place / "job.py", PROGRAM)
        (scratch := place / "t").mkdir()
        killed = run(job, how, KILL_AT=32, TMPDIR=scratch)
        assert killed.saved and not killed.value, killed
        if not CONTROL:
            shutil.rmtree(scratch, ignore_errors=True)
            scratch.mkdir(exist_ok=True)
        again = run(job, how, TMPDIR=scratch)
    print(f"{how}: resumed {again.resumed} items and got {again.error or again.value}")
    if again.value != 64 and (CONTROL or not (again.error or "").startswith("InputChanged")):
        complaints.append(f"{how}: resumed {again.resumed} items and got {again.error or again.value}, expected 64.0")
verdict(complaints, "every gather was there, or the restart was refused")
