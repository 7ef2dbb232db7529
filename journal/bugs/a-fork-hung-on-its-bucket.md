# A fork hung on its bucket
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A forked child's call never returned, and its parent sometimes crashed. Under `submit --store s3://`, so did any forked child with a checkpoint.
- **Cause:** obstore's threads start once for a process. A fork inherited the attempt's store.
- **Fix:** A fork of a process that has used obstore raises at once, and holds no attempt in a bucket.
- **Not done:** The script's own use of obstore is noticed only if it had used treefold before the fork.
- **Cost:** Such a fork is fenced only by the nodes, as a spawned child is.
- **Test:** `tests/storage/test_places.py::test_a_fork_that_cannot_use_the_store_says_so`
