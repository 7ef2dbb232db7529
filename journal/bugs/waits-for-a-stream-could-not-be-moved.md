# Waits for a stream could not be moved

**Found by.** An independent model tester at 90993cce.

**How it showed.** With a read-only h5py file open, an item stayed on a crawling link beside idle nodes, and a drained node whose source died hung the job. A merge that read the stream stayed likewise.

**Cause.** A node spared every worker with any open file, and stopped only maps. A leaving node has no place in the relays' trees, so its dead source was never replaced.

**Fix.** Only unfinished output spares a worker. A stopped merge leaves its operands as pieces, for the round. The driver feeds a leaving node that still runs tasks, in place of any source that is not live.

**Test.** The last two of `tests/core/test_waves.py`.

**Cost.** The driver may send a leaving node the rest of the model.
