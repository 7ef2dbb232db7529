# A killed worker took along what Fortran had buffered for finished items
- **Found by:** the project's own review (`unknown_buffer_is_lost_with_its_worker`).
- **How it showed:** The job succeeded, and the killed worker's file was empty.
- **Cause:** gfortran's runtime has its own buffer for each unit, and only C's streams were flushed after a task.
- **Fix:** After each task that returns, every loaded `libgfortran.so.5` is asked for the unit of each file that is open for writing, and flushes it. `call flush()` with no unit was tried first, and passes over the negative units of `newunit=`. Checked with GCC 16 for formatted, non-advancing, unformatted, direct and asynchronous units.
- **What failed for other libraries:** A prototype forked after a task, pointed every descriptor at a memory file, and ran compiled code's exit handlers to see whether they wrote. It saw a static `ofstream`'s rows. But it missed an `ofstream` on the heap, took an unused `gzopen` for output, and a destructor in the fork killed the live worker's helper program. So C++, other Fortran runtimes and a statically linked one [stay open](../open-bugs.md).
- **Cost:** A `stat` for each open output and runtime after each task. By reading, if a Python callback raises within a `write` statement and `on_error` covers that, the unit stays locked and the flush waits, as the next `write` would.
- **Test:** `tests/usercode/test_files_left_open.py::test_a_kill_costs_only_time_if_nothing_is_held_back`, `gfortran`
