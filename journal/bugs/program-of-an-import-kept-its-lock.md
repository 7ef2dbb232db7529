# A program that an import started could not remove its own files

- **Found by:** an independent model tester, at 50019b9 (`git_at_import_leaves_the_repository_locked`, and the first half of `import_may_not_remove_its_own_file`).
- **How it showed:** `git describe --dirty` at a module's top left `.git/index.lock`, and every later `git commit` failed. `rm` of a file from `mktemp` failed the job.
- **Cause:** Landlock, which forbids every removal, was applied under the tracer too.
- **Fix:** It is used only where there is no tracer. The tracer lets compiled code do as it likes with lock files, so it now keeps a program from removing, replacing or emptying one that was there, as Landlock did. One that the program opens with `O_EXCL` is its own.
- **Attempts that failed:** None.
- **Cost:** A node that forbids `ptrace` kept the bug until [Landlock went](../code-that-runs-again.md).
- **Test:** `tests/usercode/test_imports_and_files.py::test_what_the_callers_import_has_done_is_skipped`, `tests/usercode/test_imports_and_files.py::test_a_program_that_the_import_starts_keeps_a_lock_file_that_was_there`
