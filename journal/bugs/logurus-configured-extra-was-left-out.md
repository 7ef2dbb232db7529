# loguru's configured extra was left out

Found by an independent model tester at 176c70dd. A format that named an extra of the script's `logger.configure` lost every row.

**Cause.** Workers' records went to the sinks without the caller's extras and patcher.

**Fix.** The caller adds its extras, and runs its patcher unless the worker has one.

**Test.** `tests/answers/test_loguru_on_the_console.py`.

**Cost.** The patcher runs in treefold's thread.
