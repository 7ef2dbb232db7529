# A shell's `test -f` counted as a use of the file's times

Found while mending a model tester's case of `cp`. An input that was written anew with the same bytes made each restart begin afresh.

- **Cause.** `test -f` and `test -nt` make the same system call.
- **Fix.** A look by `sh` or `bash` counts only if a shell of that task has `-nt`, `-ot`, `-N` or `eval` in its arguments, its variables or a file that it reads, or may take commands from a pipe.
- **Cost.** The tracer reads what shells read, up to 1 MiB each.
- **Limit.** An operator that a script computes without `eval` is missed, as a computed `st_mtime` is in Python.
- **Test.** `test_a_programs_look_at_a_file_that_it_then_reads_is_no_use_of_its_times`.
