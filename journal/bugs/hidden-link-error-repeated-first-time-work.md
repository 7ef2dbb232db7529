# Each worker did the work that follows a new link

- **Found by:** an independent model tester.
- **How it showed:** Three headers in a CSV for one, from the `else` of a `try: os.symlink(...)` at a module's top level.
- **Cause:** [An earlier fix](import-failed-on-its-link-or-folder.md) hid every `FileExistsError` for a link.
- **Fix:** It is hidden only if this import's removal or renaming of the link, or of a folder above it, was skipped.
- **Cost:** None.
- **Test:** `tests/usercode/test_imports_and_files.py::test_an_import_hears_of_a_link_that_it_has_not_removed`
