# `load()` on a cached, lazy dataset was refused

- **Found by:** an independent model tester.
- **How it showed:** `ImpureFunction` for `survey().load()`.
- **Cause:** `load` puts a variable's values in the place of their holder, and only a change inside the holder was known to be a read.
- **Fix:** A variable is unchanged while its data is the holder or the holder's own array, and that has the file's values.
- **Cost:** None measured.
- **Test:** `tests/usercode/test_used_values.py`: the loader `load`, and `test_a_write_to_a_dataset_that_fn_has_loaded_is_refused`
