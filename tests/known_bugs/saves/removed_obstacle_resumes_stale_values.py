"""Expected: after the user repairs what an item found, a run gives a plain call's answer, or InputChanged.

1. An earlier crash has left shot 13's work folder. Its `os.mkdir` fails, and `on_error` gives 0. The user removes
the folder, as the error suggests, and runs the script again. 2. Shot 13's file was delivered empty. The item sees
that from its size, removes it and gives 0. The user then puts the real file there, and runs the script again.

In the control the repair comes before the first run.
"""

from _saves_rig import CONTROL, folder, run, verdict, write

PROGRAM = """
def work_folder(shot):
    os.mkdir(work := f"work-{shot}")
    value = int(open(f"{shot}.txt").read())
    os.rmdir(work)
    return value

def empty_file(shot):
    if os.path.getsize(path := f"{shot}.txt") == 0:
        os.remove(path)
        return 0
    return int(open(path).read())

options = {"checkpoint": "saved"} if sys.argv[2] == "checkpoint" else {}
if sys.argv[1] == "work_folder":
    options["on_error"] = lambda shot, error: 0
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    value = cluster.map_reduce(globals()[sys.argv[1]], operator.add, range(24), **options)
    tell(value=value, resumed=cluster.last_report.items_resumed)
"""

complaints = []
for case in ("work_folder", "empty_file"):
    with folder() as place:
        write(job := place / "job.py", PROGRAM)
        for shot in range(24):
            (place / f"{shot}.txt").write_text("" if (shot, case) == (13, "empty_file") else "1")
        (place / "work-13").mkdir()
        repair = (place / "work-13").rmdir if case == "work_folder" else lambda: (place / "13.txt").write_text("1")
        if CONTROL:
            repair()
        first = run(job, case, "checkpoint")
        assert first.value == 23 + CONTROL, first
        if not CONTROL:
            repair()
        again, plain = run(job, case, "checkpoint"), run(job, case, "plain")
    print(
        f"{case}: resumed {again.resumed} items and got {again.error or again.value}; a plain call gives {plain.value}"
    )
    if again.value != plain.value and (CONTROL or not (again.error or "").startswith("InputChanged")):
        complaints.append(
            f"{case}: resumed {again.resumed} items and got {again.error or again.value}, expected {plain.value}"
        )
verdict(complaints, "the repair was seen")
