# A node counted on memory that a busy worker had mapped
- **Found by:** the project's own review, after simulator seed 7395.
- **How it showed:** The seed failed its check that no mapped block is dropped. That was the check's fault: the block had been on disk for 6 s, so no memory was counted on. The check now looks only at blocks in memory.
- **Cause:** The lead was a real fault all the same. A worker keeps an ended stage for the next, and `WorkerTable.assign` forgot that when another job's item began. If the call then ended, its inputs counted as free.
- **Fix:** Such a job counts until the worker has said that it has let go.
- **Cost:** A large job may wait for that item.
- **Test:** `tests/core/test_sharing_a_node.py::test_an_ended_stages_inputs_count_while_a_worker_keeps_them_through_another_jobs_item`
- **Later:** stages are [gone](../sections.md), and so are the tests of their insides. `tests/core/test_saves.py` has those of sections.
