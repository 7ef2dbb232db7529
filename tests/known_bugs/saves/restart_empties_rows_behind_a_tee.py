"""Expected: a restart that empties the file of saved items' rows is refused, or ends with every row there.

The changelog promises InputChanged for that. The items print or log one row each. The rows reach the file through a
tee object in sys.stdout, through logging's QueueHandler, or through `python job.py | tee rows.txt`. The caller is
killed half way, and runs again. In the control the same files are opened for appending.
"""

import sys

from _saves_rig import CONTROL, folder, run, verdict, write

PROGRAM = f"""
import atexit, logging, logging.handlers, queue

HOW, MODE = sys.argv[1], {"a" if CONTROL else "w"!r}

class Tee:
    def __init__(self, *files):
        self.files = files
    def write(self, text):
        for file in self.files:
            file.write(text)
            file.flush()
    def flush(self):
        pass

if HOW == "a tee object":
    sys.stdout = Tee(sys.stdout, open("rows.txt", MODE))
elif HOW == "a QueueHandler":
    listener = logging.handlers.QueueListener(queue.Queue(), logging.FileHandler("rows.txt", MODE))
    logging.getLogger("picks").addHandler(logging.handlers.QueueHandler(listener.queue))
    listener.start()
    atexit.register(listener.stop)

def pick(shot):
    time.sleep(0.08)
    logging.getLogger("picks").warning("%d", shot) if HOW == "a QueueHandler" else print(shot)
    return 1

with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    value = cluster.map_reduce(pick, operator.add, range(64), checkpoint="saved", progress=watch)
    tell(value=value, resumed=cluster.last_report.items_resumed)
"""
PIPELINE = ("sh", "-c", f'"$@" | tee {"-a" * CONTROL} rows.txt', "sh", sys.executable)

complaints = []
for how in ("a tee object", "a QueueHandler", "a pipe to tee"):
    with folder() as place:
        write(job := place / "job.py", PROGRAM)
        prefix = PIPELINE if how == "a pipe to tee" else (sys.executable,)
        killed = run(job, how, prefix=prefix, KILL_AT=32)
        assert killed.saved and not killed.value, killed
        again = run(job, how, prefix=prefix)
        rows = len({*(place / "rows.txt").read_text().split()})
    print(f"{how}: {again.error or f'resumed {again.resumed} items'}; the file has {rows} of 64 rows")
    if (again.error and CONTROL) or (rows < 64 and not again.error):
        complaints.append(f"{how}: {again.error or 'no error'}, and {rows} of 64 rows")
verdict(complaints, "no row was lost without an error")
