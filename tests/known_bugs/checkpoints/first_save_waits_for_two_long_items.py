"""With items of 30 s on four workers, the first save must come within a minute. --control has eight workers."""

import operator
import queue
import tempfile
import time

from _saving import CONTROL, verdict

import treefold

updates = queue.SimpleQueue()
with treefold.Cluster.local(nodes=1, workers=8 if CONTROL else 4) as cluster, tempfile.TemporaryDirectory() as saved:
    job = cluster.submit(lambda i: time.sleep(30) or i, operator.add, range(64), checkpoint=saved, progress=updates.put)
    seconds = next(each.elapsed_s for each in iter(updates.get, None) if each.items_saved)
    job.cancel()
text = f"the first save came after {seconds:.1f} s"
verdict([text] * (seconds >= 60), text)
