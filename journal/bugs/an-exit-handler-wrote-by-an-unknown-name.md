# An exit handler wrote by an unknown name

A known issue at 90993cce. A handler that saved its rows with `shutil.copyfile`, or by a program, was dropped with no error.

**Cause.** Handlers were judged only by the names in their code.

**Fix.** Each is also tried in a fork, under a tracer that stops its writes (`open_files/exit_trial`). The fork shares no descriptor with the worker, cannot write to a file's map, and its signals, removals and connections go nowhere. If it would make or replace a file, the job is refused. The trial is repeated after 8, 64, 512 and more tasks.
At first what the trial opened counted as the items' input, and a checkpoint started afresh. The tracer now hides it from its observers.
To run handlers for real would remove files that the caller has yet to read, and each worker's would overwrite the others'.

**Still open.** A handler that sends its rows to a server, writes them to an open map, or hangs without its threads. No trial can let those happen. Nor does anything tell a library's unwritten rows from its other state, if it has no `close`, `flush` or `__del__`.

**Cost.** A fork and a tracer for each handler and trial, and 5 s once for one that hangs.

**Test.** `test_an_exit_handler_is_refused_whatever_it_writes_with` and the next, in `tests/usercode/test_output_at_the_end.py`.
