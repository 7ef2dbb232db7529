# A module's `OMP_NUM_THREADS` did not reach `fn`'s programs

- **Found by:** an independent model tester (`modules_thread_count_is_undone`). It worked at b040fc4.
- **How it showed:** A solver that `fn` started ran with one thread, and `fn` read 1.
- **Cause:** The import's change was undone, so that libraries that load later keep their bits.
- **Fix:** The user's code reads the module's value, and `subprocess` and `os.system` pass it on. Libraries still see the pinned one.
- **Cost:** A worker whose import changes a count serves no other job.
- **Test:** `tests/usercode/test_child_programs_and_logs.py::test_a_modules_thread_count_is_for_its_programs_and_not_for_libraries`
