# A file that a captured HDF5 file links to could change unseen

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** It was replaced after `submit`, and the job gave 2 for 1.
- **Cause:** Only the open file had a stamp. HDF5 opens the others as it reads.
- **Fix:** The caller lists the files behind external links, virtual datasets and external storage, and those that they lead to (`_libraries/hdf5_links`). Workers check them as they do the open one, and also refuse one that was replaced.
- **Cost:** One look at each object, for each version of a file, and two looks at each linked file in each task. A node needs all the linked files, even those that `fn` never reads.
- **Test:** `tests/usercode/test_handles.py::test_a_file_that_an_hdf5_file_links_to_may_not_be_replaced`

Not covered: a source that the caller lacks at the call.

Sources that are a pattern, as in `block%b.h5`, were missed at first. They are now listed up to the first number that has no file. Test: `tests/answers/test_edits_and_libraries.py`.
