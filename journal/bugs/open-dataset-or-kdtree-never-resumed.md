# A job that held an open xarray dataset or a KDTree never resumed
- **Found by:** an independent model tester (`open_xarray_dataset_never_resumes`, `kdtree_never_resumes`).
- **How it showed:** An unchanged job started afresh.
- **Cause:** xarray pickles random ids for a file and its locks. A tree's pickle has its nodes as bytes, with their addresses.
- **Fix:** Each has an essence: how the file is opened, and the tree's splits beside its points.
- **Cost:** A walk of the tree's nodes in Python.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_changed_input_is_noticed_and_an_unchanged_one_resumes`
