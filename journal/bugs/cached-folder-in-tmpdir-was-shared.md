# Workers shared a cached work folder that came from `gettempdir` or the clock
- **Found by:** an independent model tester.
- **How it showed:** After a trial item in the caller, items read each other's input decks, with no error. b040fc4 was right.
- **Cause:** [The makers of unique names](cached-unique-name-meant-otherwise.md) lacked `gettempdir`, `$TMPDIR`, `urandom` and the clocks.
- **Fix:** Each worker [makes the call again with writes stopped, and the values are compared](../cached-functions.md).
- **Tried:** Workers computed again a path in the temporary folder, and one from `urandom`. A name with the time stayed shared, and a work file in it that several workers used was refused. That mended or refused these cases.
- **Why it was taken out:** A second independent model tester showed that it lost data. A fixed name under `gettempdir()` also serves for outputs and inputs. Items that saved a file there and read it back left 0 files of 40, and items that listed the caller's inputs found none, both with no error. A log in a dated folder that items appended to and read was refused. The path does not show which use is meant.
- **Test:** `tests/usercode/test_cached_calls.py`. `tests/usercode/test_caches.py::test_a_cached_fixed_name_in_the_temporary_folder_is_the_callers` fails with the attempt.
