# A guarded store to `os.environ` kept all locals alive

- **Found by:** an independent model tester.
- **How it showed:** 0 for 28, with no error, since `del f` no longer closed a file. An earlier `locals()` gained every later variable.
- **Cause:** An attempt on `guarded_default_on_one_worker` read `f_locals` of the user's frame. Before Python 3.13 that copies all locals into the frame's dict.
- **Fix:** The attempt is taken out, with its test.
- **Cost:** `guarded_default_on_one_worker` is open again for a block that stores a local variable.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_guarded_store_leaves_the_locals_alone`
