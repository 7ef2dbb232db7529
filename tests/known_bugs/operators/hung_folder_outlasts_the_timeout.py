"""F13, B2: the checkpoint's folder hangs as a call begins (a paused FUSE server, as NFS with its server away).
map_reduce(timeout=3) raises nothing, and submit() does not return. --control: the folder hangs only once the job
has saved, and JobTimeout comes. Needs root, /dev/fuse and fusepy.
"""

import operator
import signal
import sys
import tempfile
import threading
import time

from _hangfs import mounted, own_mounts

own_mounts()
import treefold  # noqa: E402


def shot(i):
    time.sleep(0.05)
    return i


def call(how):
    options = {"checkpoint": f"{folder}/nfs/saved", "timeout": 3, "progress": lambda now: now.items_saved and hang()}
    try:
        job = getattr(cluster, how)(shot, operator.add, range(200), **options)
        outcomes[how] = job.result() if how == "submit" else job
    except BaseException as error:
        outcomes[how] = error


outcomes = {}
with treefold.Cluster.local(nodes=1, workers=2) as cluster, tempfile.TemporaryDirectory() as folder:
    cluster.map_reduce(abs, operator.add, range(4))
    with mounted(folder) as server:

        def hang():
            return server.send_signal(signal.SIGSTOP)

        if "--control" not in sys.argv:
            hang()
        for how in (ways := ("map_reduce", "submit")):
            threading.Thread(target=call, args=[how], daemon=True).start()
        for _ in range(300):
            time.sleep(0.1 * (len(outcomes) < 2))
        print(seen := dict(outcomes))
sys.exit(f"HUNG for 30 s with timeout=3: {[how for how in ways if how not in seen]}" if len(seen) < 2 else 0)
