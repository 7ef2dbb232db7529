# A library kept a temporary folder that another account had taken
- **Found by:** an independent model tester (`library_uses_a_planted_temp_folder`).
- **How it showed:** After a cleaner had removed the node's folder, another account read a library's cache.
- **Cause:** A new worker imported libraries before it checked its folder, and a used one moved to a new folder while its libraries kept the old path.
- **Fix:** The check comes before the imports, and a used worker whose folder is lost ends.
- **Cost:** None known.
- **Test:** `tests/nodes/test_temporary_files.py::test_a_library_keeps_no_path_that_another_account_has_taken`
