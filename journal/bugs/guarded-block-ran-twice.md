# A block behind a variable ran twice in a worker

- **Found by:** an independent model tester.
- **How it showed:** `if "PICKS" not in os.environ: start()` wrote a file's header again, and two rows of each worker were lost.
- **Cause:** [An earlier fix](constant-variable-was-refused.md) took the variable back, to see what another item would set.
- **Fix:** No variable is taken back. The comparison between workers finds values that follow the item, and now also covers what is added to a variable of the caller's.
- **Cost:** If such a block takes its value from the item and one worker resumes a checkpoint, that is not noticed. The tests of such values now run on two workers, since one gives the loop's answer.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_guarded_block_runs_once_in_a_worker`
