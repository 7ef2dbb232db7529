# A result came before its rows

**Found by** an independent model tester, at 90993cce.

**How it showed.** `submit(...).result()` left 6,851 of 100,000 printed rows in a file. Under `same_inputs=True`, a kill lost the rows of all 32 saved items.

**Cause.** The wait for output ran out after a second, which counted as success. Only digesting flushed a redirected stream.

**Fix.** `Printing.finish` waits until all is written and flushed, or raises. Every flush, so also that before a save, flushes the streams that got output. A first version waited without limit, and would deadlock a thread that holds a log handler's lock. Such a thread's call now returns with its output still queued; any other line that is stuck for 120 s is a `JobError`.

**Cost** (not measured). A call takes as long as its reader.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_a_result_waits_for_a_slow_stream`, `test_saved_items_rows_are_on_disk`.
