# A probe emptied an output in its worker's TMPDIR
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** The call returned the path of an empty file.
- **Cause:** The whole folder was free, though finished tasks' files stay there.
- **Fix:** Only names that the probe makes anew are.
- **Cost:** No probe runs in a worker that has a file there open for writing.
- **Test:** `tests/usercode/test_probes.py::test_nor_one_in_a_folder_that_a_variable_names`
