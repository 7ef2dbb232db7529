# A write that a worker's import had skipped could go unnoticed

- **Found by:** a model developer, reading for more of the kind of (`import_savetxt_empties_results`).
- **How it showed:** A module that only `fn` imports wrote a table and read an earlier run's back. A pool that an import had forked dropped `fn`'s writes.
- **Cause:** Skipping is right only if the caller's import has made the same write, and a fork never saw the import end.
- **Fix:** Reading such a file raises `JobError`, unless it holds what the import meant to write. A fork refuses and skips nothing.
- **Cost:** None known.
- **Test:** `tests/usercode/test_imports_and_files.py::test_a_workers_own_import_never_reads_an_earlier_runs_file_for_the_one_it_wrote`, `tests/usercode/test_imports_and_files.py::test_a_process_that_the_import_has_forked_drops_no_write`
