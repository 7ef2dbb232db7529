# An op that read files, or only seemed to use them, was not tried
- **Found by:** an independent model tester, at b040fc4 (`k7_op_that_uses_files_is_not_tried`, `file_name_in_a_value_turns_the_trial_off`).
- **How it showed:** 9327038 for 140, with no warning. A path in a value or a field called `open` was enough.
- **Cause:** the trial was skipped on any sign of a file, since it would run `op`'s writes twice.
- **Fix:** the trial runs under an audit hook that stops `op` at its first write or program, and refuses it. Compiled writers raise no event, so `op` is also refused if it names one, or uses an unknown library while a value names a file.
- **Cost:** an `op` that writes any file, even a log of its own, or reads through h5py or netCDF4, needs `check_op=False`. `serial_map_reduce` leaves an audit hook in the caller once it has tried an `op`.
- **Test:** `tests/usercode/test_write_guard.py::test_an_op_that_writes_files_is_refused_and_not_run_on_trial`, `test_an_op_that_only_reads_files_is_tried`
- **Found later:** a dataclass's generated methods made the user's module count as a library, and methods that `op` never calls counted as its writes (`op_is_refused_for_an_unrelated_method`). Only special methods, overrides of a library's and those that reached code names are followed now. Test: `test_only_the_methods_that_op_can_reach_count_as_its_writes`.
