# A short run of a script pruned the calls of a longer one that had been interrupted
- **Found by:** an independent model tester, by reading.
- **How it showed:** After 9 calls, a kill and a whole run of 7, the first 3 had to be done again.
- **Cause:** A script that ended gave up every entry that it had used.
- **Fix:** It keeps those that are older than an entry which an earlier run has left, and which it did not use.
- **Cost:** They stay as long as that entry does, or as after `sys.exit`.
- **Test:** `tests/checkpoints/test_saving.py::test_a_short_run_leaves_the_calls_of_a_longer_one_that_was_interrupted`
