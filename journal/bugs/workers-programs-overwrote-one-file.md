# Workers' programs overwrote one file

Found by an independent model tester, after the first fixes to output. With a cached `Popen("gzip > out")`, 5 of 16 rows remained, with no error.

**Cause.** Only the files that the worker itself held open counted as unfinished.

**Fix.** So do those that a fed program has open only for writing, but for its standard error. One that it opens only after its input has ended is still unseen.

**Test.** `test_two_workers_programs_may_not_write_one_file`, in `tests/usercode/test_files_left_open.py`.

**Cost.** The first task that feeds a program waits up to 1 s for it to rest, and each lists its descriptors.
