# Two losses filled the caller

**Found by.** An independent model tester at 90993cce.

**How it showed.** With two of eight nodes killed, the caller held 9.1 results at once.

**Cause.** Subtrees that are delivered early waited in memory for their siblings.

**Fix.** Dense ones wait in a temporary file. Delivering fewer would have let losses outrun the job. Sums of Windows and pickled values still wait in memory.

**Test.** `test_sections_that_wait_for_their_siblings_leave_the_callers_memory`.

**Cost.** A synced write of each waiting sum.
