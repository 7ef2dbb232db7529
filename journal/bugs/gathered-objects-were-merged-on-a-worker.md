# With a checkpoint, a job that gathered the user's own objects ran out of memory

- **Found by:** a model developer, trying other values in the tester's `checkpoint_fails_a_gathering_job`.
- **How it showed:** `OutOfMemory` for a list of 128 objects of 4 MB on a node of 500 MB. Without `checkpoint=` the job finished.
- **Cause:** the caller put stages' values together only if they were plain data, and otherwise sent them all to one worker.
- **Fix:** it joins lists, tuples and dicts under an `op` that only gathers, whatever they hold.
- **Cost:** none known.
- **Test:** `tests/checkpoints/test_gathering.py`
