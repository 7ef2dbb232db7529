# A node kept two files open for each caller that had gone
- **Found by:** CI, where a node had 67 descriptors after 1,000 jobs and 35 after ten.
- **How it showed:** a node's open files grew with the number of callers that it had served, and fell only now and then.
- **Cause:** a caller's shared memory and spill file are closed when nothing refers to them. The node's record of the caller did, and is in reference cycles, so they waited for a full garbage collection.
- **Fix:** the record drops them when the node forgets the caller.
- **Cost:** none known.
- **Test:** `tests/memory/test_node_memory.py::test_a_thousand_jobs_leave_a_node_as_ten_did`
