# Every worker had a slow audit hook

Found in a profile of `numbered-dicts`, at dd314aff.

Each `id` took 1.1 microseconds for 0.055, even in a job that wrote no file. That slowed the check of items, the copying of values and `copy.deepcopy` in `fn`.

**Cause.** The fence was to add its hook at a job's first write, but the worker's own note in its temporary folder counted as one. And the hook was a method, which makes an exception each time that Python asks it for `__cantrace__`.

**Fix.** The hook is a plain function, and is there from the worker's start. [The options](../the-slowest-inputs.md#what-won-the-time-back) have the reason for keeping it in pure jobs.

**Cost.** An `id` still takes 0.3 microseconds.

**Test.** `python -m benchmarks.untuned --cases numbered-dicts` shows the time, and `tests/faults/test_no_lease.py` that the hook holds Python's calls.
