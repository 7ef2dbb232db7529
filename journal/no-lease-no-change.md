# No lease, no change

## The problem

Under 1,110 faults every call's result was right, but 14 of 188 programs whose items write files broke. [The first lease](leases.md) held a change only to a file that had data, so that items could go on while the caller was paused.
It let through whatever was empty, missing, appended, renamed or mapped. Eight scripts showed a spoilt file with no error, one of them after a pause of three seconds.

## Options

| Option | Result |
|---|---|
| Keep holding a call that has once been held (reasoned) | It misses an attempt that arrives while the file is empty. |
| Treat an empty file as one with data (reasoned) | A file that the script has removed still comes back. |
| A new inode for every repeat (reasoned) | It would stop untraced writers too, but it splits locks, and a script that has the file open reads old bytes. It is used only for HDF5 files and for live values' rebuilds. |
| **Every change waits, but for the worker's temporary files and named libraries' caches** | Chosen. All eight scripts pass. The notes of files' sizes and births, and of who had begun or made a file, are gone. |

The lease now covers the whole task, since buffers are flushed and live values are built outside any item. Without a tracer, an audit hook holds Python's own calls. A wrapper around the functions of `os` that change files was to add it, but [every worker had it anyway](the-slowest-inputs.md#what-won-the-time-back), so the wrapper went.

Afterwards six minutes on four nodes and a new seed had 119 faults, and all 50 programs whose items write files were right. The simulator has no leases, and no call there waits for a repair.

## What it costs

- Items that write stop at their next change while the caller is paused, also in a job with a checkpoint. They give up their cores to other jobs.
- A job's first write waits for its first lease. On one node of a busy machine, a cluster's first small call that makes a file took 74 to 81 ms against 24 to 28 (three runs each, in turn). Later ones took 18 to 22 ms against 20 to 22, and pure ones 18 to 22 against 20 to 24.
- An item that holds a lock as its node is cut off now waits at its append, and so blocks the others that need the lock. Before, it could append to an old file and let go. To allow that again would let stale rows into a table that the script has begun anew. Such an item is [now stopped](bugs/cut-off-item-kept-a-shared-lock.md).
- A stop in mid-item costs one more map of that item, if items write. An `fn` that cannot run twice then fails where it might have finished.

## Wrong guesses

- *A node that is back may have its lease after one decision.* The offers take a round trip. And an attempt whose item another node had finished was left to run on as a repeat, so it could append to the finished file.
- *A repair only has to withhold its values' places.* See [that bug](bugs/call-read-files-that-a-repair-was-rewriting.md).
- *Trace repeats on local nodes too.* It was written and taken out before it ran: all of a killed node's items are repeats, and would stop at every call.
- *treefold's own blocks of unwatched calls can be nested.* A checkpoint's recorder took the second end of one for the task's end, so later files were signed for no job. An older test failed in about half its runs. The recorder now counts.
- *An exit handler's trial may wait like any other code.* It then showed nothing, and a handler that writes was not refused. Four tests caught that.

## Still open

Where no tracer follows, compiled code and writes to files that are open already obey no lease. To raise whenever such an item was given up would fail every local job with a paused node.
A reset gives a living node's items away at once, while its lease has up to 1.5 s left. They are mapped once more only if that node returns before the job ends.
