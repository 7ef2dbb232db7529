# A module could not read a `pd.HDFStore` in its default mode
- **Found by:** an independent model tester.
- **How it showed:** The job failed with "would change survey.h5", though the module's top level only read. b040fc4 was right.
- **Cause:** The default mode is "a", in which HDF5 writes to the file's header. Nothing opened the file read-only for PyTables, as for h5py.
- **Fix:** During a worker's import, `tables.open_file` opens a file that exists read-only.
- **Cost:** A module that has one such file open twice at once in that mode is still refused. So now is a change to a store that stays in memory, if a file has its name.
- **Test:** `tests/usercode/test_imports_and_files.py::test_so_is_a_store_that_pytables_opens_for_updating`. It is skipped without PyTables.
