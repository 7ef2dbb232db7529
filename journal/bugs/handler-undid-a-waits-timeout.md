# A signal's handler could undo the timeout of `Job.result`
- **Found by:** an independent model tester (`signal_handler_disables_a_waits_timeout`).
- **How it showed:** With a handler that took 0.2 s, `result(timeout=2)` returned the result after 12.8 s.
- **Cause:** If its time runs out in a handler, Python 3.11's `SimpleQueue.get` waits with no limit. [Waking every 0.1 s](ctrl-c-was-slept-through.md) made that likely.
- **Fix:** A `Latch` waits on a plain lock. A blocking call still waits on a queue, since its timeout is kept elsewhere. After such a handler it wakes next for an update, as it did before.
- **Cost:** None.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_a_wait_keeps_its_timeout_though_a_signals_handler_outlasts_it`
