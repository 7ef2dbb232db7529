# With six callers the cache took over half of a node's memory
- **Found by:** the soak, whose check was then loosened with the manual (K38).
- **Cause:** The share was a quarter for each connected caller.
- **Fix:** It is a quarter in all. The last lost caller's inputs are the last to go, and exceed it only as the last large inputs may.
- **Attempts:** Keeping every lost caller's inputs for a minute left two models of 64 MiB on a node of 250 MB.
- **Cost:** A caller that is back from a reset may send its model again, if another's large inputs have come since.
- **Test:** `tests/core/test_sharing_a_node.py::test_the_cache_keeps_to_a_quarter_however_many_callers_there_are`, and the soak's `within_memory`

## Two tables of 600 MB on a node of 4 GB
A tester's case (`colleagues_tables_sent_again`) wants two callers who take turns to send under 5% again. No rule for memory alone gives both that and the quarter.

| | Says | Cached between calls |
|---|---|---|
| The manual before ac37fa3, and now | A quarter, and the last inputs that were larger than that | At most 1,000 MB, since neither table is larger |
| The manual of b040fc4 | A quarter for each connected caller | At most 2,000 MB |
| The case | 95% of both tables | At least 1,140 MB |

Both manuals give only an upper bound, and promise no resending only "while the node has them cached". So the quarter keeps both manuals, and the case would break one.
The tables are random, so compression gives too little. Trimming a moment later would pass the case and help no user.

**The quarter stays, and the rest goes to disk** (`_node/set_aside`). The case's third calls sent 45% each, and now 0%.
- Only a connected caller's last inputs are written, and only while it has no job. So one user's inversion writes nothing, and unchanged tables are written once.
- They must fit in the quarter by themselves. The first version had no such limit, so a node of 650 MB that had just spilled kept parts of a 400 MB model on disk, which a test forbids.
- A block waits for the disk only in free memory, as evicted pages always did. The one that is being written is the exception.
- A block is read back only if it has its digest. A read that fails, or takes a second longer than 100 MB/s would, drops all that was set aside.
- The files take at most a tenth of the free space, and none on a tmpfs. They go at a spill, and when an item finds a disk full, which then runs again.
- The ledger knows nothing of it, so the simulator does not cover it. `tests/wire/test_set_aside.py` and `tests/sharing/test_taking_turns.py` do.
