# A worker's import of a module emptied, replaced or removed the user's results

- **Found by:** an independent model tester, at b040fc4 (`import_savetxt_empties_results`, `import_renames_over_results`, `import_refills_the_output_image`, `k9_import_empties_an_hdf5_file`, `remove_does_nothing_after_an_import`).
- **How it showed:** A module that starts its results file at the top did so again in each worker: 1 line of 51 was left, and 0 of 10 saved models. `from os import remove` bound a wrapper that went on skipping files.
- **Cause:** Only `open`, `os.open` and four more functions were wrapped, and only against `O_TRUNC`. numpy and bz2 keep the real `open`.
- **Fix:** Wrappers skip what the caller's import has done, renames included, and give a file that is opened for updating read-only. An audit hook refuses whatever gets past them, with the file's name. h5py, segyio, netCDF4, sqlite3 and polars are asked before they open. A program that the import starts runs under Landlock.
  Landlock on the import itself was not built: it cannot be lifted, so the import would need a thread of its own, which deadlocks on circular imports and passes the restriction to every pool that it starts. Other compiled code has [a tracer](compiled-code-of-an-import-destroyed-files.md).
- **Cost:** Such imports now raise `JobError`. The audit hook slows each `id()` in a worker that has imported a user's module.
- **Test:** `tests/usercode/test_imports_and_files.py::test_any_other_damage_is_refused_by_the_files_name`, and the four tests beside it
- **Regression:** A model tester found that the stand-in for `netCDF4.Dataset` failed `type(file) is Dataset`, and had subclasses refused (`netcdf_dataset_is_not_of_its_type`, `netcdf_subclass_is_refused`). The real class's `__init__` is wrapped instead. Older releases make the class immutable, so that flag is lifted for a moment. Test: `tests/usercode/test_imports_and_files.py::test_netcdfs_class_is_its_own_and_may_be_subclassed`
- **Regression:** Dask's pool stayed guarded if an import had started it, and could not save `fn`'s files (`library_pool_stays_under_the_imports_guard`). A pool or an event loop that a library starts loses the guard when the import ends. Test: `tests/usercode/test_imports_and_files.py::test_a_librarys_pool_that_the_import_has_started_may_write_for_fn`
