# A repair queued anew for each link
- **Found by:** the soak, at 9f12bb3f.
- **How it showed:** A chain's 28th link took 401 s. It waited for 84 repairs of 0.4 s, each of which took 4.5 s on shared nodes.
- **Cause:** Each link was a job of its own.
- **Fix:** [One job takes each lost item through the chain](../long-repairs.md#one-job-for-a-chain), but for links that write files. The soak's do, so they gain nothing.
- **Cost:** Nodes and workers hold those links' inputs at once, up to an eighth of the smallest node's memory.
- **Test:** `tests/faults/test_persisted_values.py::test_one_job_takes_lost_items_through_their_whole_chain`
