# Compiled code in a worker's import emptied the user's results

- **Found by:** an independent model tester (`import_empties_a_file_from_compiled_code`).
- **How it showed:** A module that starts its results file through a C library did so again in each worker.
- **Cause:** Only Python and five libraries were guarded. A program that the import started could still write in place.
- **Fix:** A tracer follows the importing thread, and all that it starts, through every system call. It fails any that would empty, remove, replace, overwrite or map for writing what a file held when the import first opened it. Adding to a file is allowed. In the worker's own process that raises `JobError`, with the file's name. The thread is let go afterwards, and while a library is being imported. No filter is installed, so nothing stays behind. Programs that outlive the import stay guarded, but for pools of new Pythons, which go on to run `fn`'s tasks.
- **Not done:** Lock files, `io_uring`, and a buffer that is flushed after the import are not guarded.
- **Cost:** A worker that imports a user's module starts a small Python, in some 50 ms, which ends half a second after the last import. One on each node is [not counted](tracers-went-uncounted.md) against `--memory`: when it was, a job whose model just fits could fail with `OutOfMemory` (`tests/memory/test_relay_memory.py`). Each system call of the import stops twice. Compiled code that starts a log anew at import now raises.
- **Test:** `tests/usercode/test_imports_and_files.py::test_any_other_damage_is_refused_by_the_files_name`, `tests/usercode/test_imports_and_files.py::test_compiled_code_is_guarded_in_a_worker_that_is_watched`
