# A recursive glob for removal made each restart redo the rounds
- **Found by:** an independent model tester (`recursive_glob_for_removal_redoes_all_rounds`).
- **How it showed:** Rounds whose work files were removed through `**` or `rglob` never resumed.
- **Cause:** Such a glob scans a folder twice, and a removal took back only the second scan.
- **Fix:** Scans in a row from one place in the script, with no call between, are one listing. Two listings, `rm`, and a listing that finds nothing old enough remain a known bug, since they look like a count.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`
