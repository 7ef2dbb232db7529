# A renewed link left its temporary name

- **Found by:** an independent model tester.
- **How it showed:** After about 1 call in 15, `latest.tmp` was left, and the script's next run failed on it.
- **Cause:** A worker saw another's link of that name, which went before it made its own. It then took its own for the user's.
- **Fix:** A link that an import has made is its own. If the name is taken by a link that is under 2 s old, it waits for that to go.
- **Cost:** An import that meets a link which is new and stays waits up to 2 s. A worker that is paused for longer with the temporary link gives the others `FileExistsError`.
- **Test:** `tests/usercode/test_imports_and_files.py::test_an_import_owns_its_link_though_another_worker_has_just_had_that_name`
