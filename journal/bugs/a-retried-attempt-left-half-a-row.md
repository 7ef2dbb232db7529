# A retried attempt left half a row

Found by an independent model tester. An `OSError` came between two prints of one row. The item was retried, and another item's row was joined to the half.

**Cause.** Only a crash dropped the open line.

**Fix.** The node drops it for an error that is retried, too. So does an appended text file that is still open.

**Tried and undone.** A `with` that an `OSError` ended set its half row aside until the task's outcome was known. An independent model tester's item caught the error and compressed the file, which lost that row.

**Still open.** A half that was flushed, a binary record, and a file that the error closes.

**Cost.** None.

**Test.** `test_an_attempt_that_is_retried_leaves_no_half_row` and the next.

**Since then.** See [files and rows](../files-and-rows.md).
