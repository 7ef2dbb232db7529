# A wait for the reader was a stall, and kept other callers' cores

**Found by** an independent model tester, at 90993cce.

**How it showed.** A reader of 320 kB/s got 5,557 rows twice and 2 cut short. Under `| less`, another caller had no item mapped in 120 s.

**Cause.** Confirmations queued behind the whole backlog, waiting workers were killed as stalled, and their half lines were given a newline. Only a silent caller's workers gave way.

**Fix.** The caller confirms as soon as it has room. A held-up worker's stall clocks stand still, and after 10 s it gives way to another caller. A killed task's half line of standard output is dropped.

**Cost** (not measured). An item that gives way runs and prints again.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_a_killed_workers_half_line_is_no_row`, `test_unread_output_keeps_no_core_from_another_caller`. `tests/report/test_output_is_queued.py`: `test_a_wait_for_the_reader_is_no_stall`.
