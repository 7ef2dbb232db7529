# Workers shared a cached work folder that came from `gettempdir` or the clock
- **Found by:** an independent model tester.
- **How it showed:** After a trial item in the caller, items read each other's input decks, with no error. b040fc4 was right.
- **Cause:** [The makers of unique names](cached-unique-name-meant-otherwise.md) lacked `gettempdir`, `$TMPDIR`, `urandom` and the clocks.
- **Fix:** Workers compute again a path in the temporary folder, and one from `urandom`. A name with the time is usually a run's output folder, so it stays shared, and a work file in it that several workers use is refused. So it is with a temporary path inside a value, which the caller may have changed.
- **Cost:** Those two forms raise `NotSerializable` where b040fc4 gave each worker its own. A time of under six digits is not seen.
- **Test:** `tests/usercode/test_caches.py::test_a_cached_path_in_the_temporary_folder_is_each_workers_own`, and the rows `urandom` and `clock`
