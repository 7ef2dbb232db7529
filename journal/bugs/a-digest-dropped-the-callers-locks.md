# A digest dropped the caller's locks

Found by an independent model tester, at 90993cce.

A node had a copy of the working folder, so the caller digested a SQLite database that the script had open. Afterwards 2 of 6 committed rows were lost.

**Cause.** Closing any descriptor of a file releases all the process's `fcntl` locks on it. The next process took itself for the last user, and removed the log.

**Fix.** All our reads of users' data files go through `_system/spared_locks`. It does not close its descriptor while the process has another that holds a lock on the file or can write to it. It uses that one again, and a thread closes it once that is harmless.

A helper process, or a thread with its own table of descriptors, was not built: the callers need the descriptor itself, for `mmap` and `fsync`.
So one gap is left. Another thread may open and lock the file between our look at the descriptors and our close.

**Cost.** One `fstat` for each of the process's descriptors at each read, not measured.

**Test.** `tests/usercode/test_users_locks.py`.

**A bug of the fix.** The thread that closes spared descriptors looked ten times a second, in workers too. A node takes any use of the processor for a sign of work, so a hung item with an open file never counted as hung. `test_one_that_never_ends_its_item_fails_the_job` showed it. A worker now closes them after each task, and has no such thread.

**The same mistake again,** found by reading. The sync of the caller's logs before each save opened and closed them plainly, so a script that locks its log lost that lock at the first save. It now goes through `spared_locks` too, and the same file has its test.
