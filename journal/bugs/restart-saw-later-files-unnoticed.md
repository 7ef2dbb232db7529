# A restart saw later or changed files, and went on

Found by an independent model tester, at 9f12bb3f. Status 0 with another answer: 30 for 6 after `cat picks/*`, 6000 for 12 after a module's edit or a link's switch, 72 for 86 after a `rmdir`, 11.5 for 10.0 with the script's own `checkpoint=`, and 5 rows for 3 from parts with random names.

- **Cause.** The tracer noted what the script changed, and inferred what it had seen.
- **Fix.** Every call that names a path, and every listing, is noted with its answer, and compared before it is made.
- **Cost.** A restart is also stopped at a mere `exists` of a file that another has changed.
- **Test.** `test_a_restart_that_would_be_misled_is_stopped`, `test_a_restart_begins_with_the_files_that_the_run_began_with`.
