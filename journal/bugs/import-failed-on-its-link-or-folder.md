# A worker's import failed on a link that it renews, or a folder that it enters

- **Found by:** an independent model tester.
- **How it showed:** `FileExistsError` from a module that removes and makes a `latest` link. `FileNotFoundError` from its `os.chdir("data")`.
- **Cause:** The link's removal was skipped, but not its making. The import began in `data`, where the caller's had left the caller.
- **Fix:** In a module that the caller has imported, making a link is skipped [if its removal was](hidden-link-error-repeated-first-time-work.md). So is a `chdir` that fails, if the present folder ends in its path.
- **Cost:** None. Nothing records where the caller's import began, so `makedirs("out"); chdir("out")` still leaves an empty `out/out`, and a relative path that the module reads before its `chdir` is not found.
- **Test:** `tests/usercode/test_imports_and_files.py`: `test_a_link_that_the_import_renews_stays_as_the_caller_has_it`, `test_an_import_enters_the_folder_that_the_caller_is_in_already`
