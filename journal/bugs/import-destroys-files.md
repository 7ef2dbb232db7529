# A worker's import of a module emptied, replaced or removed the user's results

- **Found by:** an independent model tester, at b040fc4 (`import_savetxt_empties_results`, `import_renames_over_results`, `import_refills_the_output_image`, `k9_import_empties_an_hdf5_file`, `remove_does_nothing_after_an_import`).
- **How it showed:** A module that starts its results file at the top did so again in each worker: 1 line of 51 was left, and 0 of 10 saved models. `from os import remove` bound a wrapper that went on skipping files.
- **Cause:** Only `open`, `os.open` and four more functions were wrapped, and only against `O_TRUNC`. numpy and bz2 keep the real `open`.
- **Fix:** Wrappers skip what the caller's import has done, renames included, and give a file that is opened for updating read-only. An audit hook refuses whatever gets past them, with the file's name. h5py, segyio, netCDF4, sqlite3 and polars are asked before they open. A program that the import starts runs under Landlock.
  Landlock on the import itself was not built: it cannot be lifted, so the import would need a thread of its own, which deadlocks on circular imports and passes the restriction to every pool that it starts. So other compiled code in the worker's own process is still not seen.
- **Cost:** Such imports now raise `JobError`. The audit hook slows each `id()` in a worker that has imported a user's module.
- **Test:** `tests/usercode/test_imports_and_files.py::test_any_other_damage_is_refused_by_the_files_name`, and the four tests beside it
