# Workers' programs overwrote one file

Found by an independent model tester, after the first fixes to output. With a cached `Popen("gzip > out")`, 5 of 16 rows remained, with no error.

**Cause.** Only the files that the worker itself held open counted as unfinished.

**Fix.** So do those that a fed program has open only for writing, but for its standard error.
That missed a file which a program opens only once its input has ended, and one that it opens after its set-up, over an earlier call's. So the tracer now goes on following what a set-up leaves on a pipe. No worker can ask by the time that those programs end, so nodes pass on what each has emptied, and the caller refuses a file that comes twice.
That refusal comes after the loss. To judge by the file's time in the worker would miss two programs that open it at once. Sparing empty files failed so too, in 1 of 10 runs of the test. A program that no cached function or `setup` started is not followed.

**Test.** `test_two_workers_programs_may_not_write_one_file`, in `tests/usercode/test_files_left_open.py`, and the last three of `tests/usercode/test_output_at_the_end.py`.

**Cost.** The first task that feeds a program waits up to 1 s for it to rest, and each lists its descriptors. A set-up's fed program stays traced.
