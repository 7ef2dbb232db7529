# Appended arrays were held back, or lost

**Found by** an independent model tester, at d15d7a2e. It came with [an earlier fix](appended-arrays-and-bz2-were-torn.md).

**How it showed.** An item that read its file after `tofile` got 0.0 for 6000.0. Of the arrays that its forks appended none arrived, and of its threads' 597 of 600.

**Cause.** The array stayed in our buffer, though numpy had flushed. Threads shared the one file through which arrays pass.

**Fix.** Each thread has its own, and the array is written out before `tofile` returns, in one write with what came before it.
To leave `tofile` alone would be simpler, but numpy then writes a header and two pieces, and workers' arrays are torn again.

**Cost, and still open.** Another worker's record can land between two arrays of one item, as at 90993cce.
To hold the first back was this bug, since a worker cannot see every reader. A lock until the file is closed would let a paused worker stop the others.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_an_array_goes_out_at_once_in_one_write_with_its_header`, `test_the_arrays_of_an_items_threads_and_forks_all_arrive`.

**Since then.** See [files and rows](../files-and-rows.md).
