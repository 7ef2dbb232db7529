# A job succeeded although finished items' buffered output was gone
- **Found by:** an independent model tester (`exit_handler_that_writes_never_runs`), and the project's own review for the rest of its kind.
- **How it showed:** 0 of 20 lines, with no error. So it went with a script's `__del__`, a `gzip` on a pipe, a C++ stream, and any buffer of a worker that was killed in a later item.
- **Cause:** A value counted as soon as it was returned, and nothing followed the output that was still to be written.
- **Fix:** A worker tells its node of *unfinished* output: a written file that is not known to be flushed after each task, or a program that it feeds. The node tells the caller. If the worker or the node ends before it has finished that, the job raises. Meanwhile a checkpoint saves nothing, since a resumed run would not write it again. To finish, a worker runs a holder's `__del__` while the globals are there, waits for programs, and runs compiled code's exit handlers in a fork that can remove no file. An exit handler of the user's that names a function which writes is refused.
- **Narrowed later:** Only [a known buffer](open-files-failed-healthy-jobs.md) counts, and [treefold's own choices](speculation-lost-buffered-output.md) spare it.
- **Not done:** Mapping the lost worker's items again, since their values have been merged. Ending the worker after each such task, since the next would empty a file of a fixed name. A handler is judged by the names in its code, so one that writes only through an unknown library function passes. SQLite files, lock files, `$TMPDIR` and `~/.cache` never count.
- **Cost:** Availability: for such a program a kill fails the job, even if it flushes its HDF5 file itself, and it has no checkpoint. A few looks at the heap for each task that leaves a new file open. `OpenFiles` has two more fields.
- **Test:** `tests/usercode/test_files_left_open.py`, from `test_output_that_is_left_to_an_exit_handler_is_refused` on
