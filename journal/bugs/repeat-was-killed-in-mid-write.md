# treefold killed the repeat of an item that counted, in mid-write
- **Found by:** an independent model tester at d15d7a2e (`stopped_probe_empties_finished_items_files`, `cancelled_repair_cuts_finished_items_files`, `returning_node_gets_a_repeat_killed_in_mid_write`).
- **How it showed:** A call succeeded, and the file of a finished item was empty or short for good. The loser under `speculate=True` did the same.
- **Cause:** A node killed any worker whose task was no longer wanted, and so did the end of a job or a repair. The repeat had already opened its file with `"w"`.
- **Fix:** A begun item runs to its end. The node dismisses such a worker: it begins no further item, and is ended at its next reply. Before a job succeeds, or a repair is called off, the driver takes back all items and waits for those that run (`_core/job/repeats.py`). A repeat that outruns a stuck item's allowance is killed, and if its item counts and it had a file open to write, the job raises. Under `speculate=True`, or while a node awaits a stream, a loser with no such file is still killed at once, or racing would gain nothing.
- **A bug of the fix:** After a pause two unfinished attempts both ran on, against the promise that they never overlap, as an older case showed. The driver now names the items that another node has yet to finish, and those are treated as losers of a race.
- **Rejected on paper:** To let workers go on after the job's `End`. Their questions would get no answer, and a node that wakes late would write over a later call's files. To spare only workers with an open file misses an item that removes its output first.
- **Cost:** A call with a needless repeat returns up to one item later, or 10 s later if that node then goes silent. Indexing a `Persisted`, and closing a cluster, wait for a repair's running items. The simulator's workers are still killed at once, so only real processes test this.
- **Still open:** See `a-repeat-died-with-its-node.md`. A call that fails or is cancelled still kills its workers.
- **Test:** `tests/faults/test_repeats.py`
