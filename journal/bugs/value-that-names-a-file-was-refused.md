# An op was refused for a library's object beside a file's name

- **Found by:** an independent model tester, at ddf955d. It was right at b040fc4.
- **How it showed:** `NotAssociative` for `max` of a Quantity and a path, and for `xr.concat` of opened files.
- **Cause:** Any library that is not listed counts as a writer when a value names a file, even if only a value's type comes from it.
- **Fix:** astropy, Pillow, pydantic and others that write only through Python are listed. The files that xarray holds, and a path to a `.so`, do not count. [Other libraries still do](../open-bugs.md), since a value's own method may write.
- **Cost:** Such an `op` is now run on trial, so its `tqdm.write` prints more often.
- **Test:** `tests/usercode/test_trial_of_op.py::test_a_quantity_beside_a_files_name_is_no_write`, `test_files_that_xarray_has_opened_are_no_write`
