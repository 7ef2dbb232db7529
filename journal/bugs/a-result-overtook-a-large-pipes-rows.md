# A result overtook the rows in a large pipe

Found by an independent model tester at 90993cce. It was left as a lead. With a pipe of 1 MiB, as where pages have 64 KiB, the call returned before most of its rows.

**Cause.** A task's end read 64 KiB of prints and 512 records.

**Fix.** It reads as much as the pipe and the socket can hold.

**Test.** `test_a_result_overtakes_no_row_in_a_large_pipe`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** One `fcntl` for each read.
