# A worker's copy of an object deleted the caller's folder

- **Found by:** an independent model tester, at b040fc4 (`workers_copy_deletes_the_callers_folder`).
- **How it showed:** the call succeeded, and 0 of 12 files were left while the caller still held its workspace.
- **Cause:** each copy ran the class's `__del__` when it was freed.
- **Fix:** Python finalizes an object only once, so every copy of an object with a `__del__` of the user's is finalized, with nothing to do, as it is made. So
  is a value that leaves a worker. Keeping the copies alive would have held whole models.
- **Cost:** an object that `fn` makes and returns never runs its `__del__`, so what it owns stays as litter. So does what a copy's `__setstate__` acquires.
- **Test:** `tests/answers/test_classes_by_value.py::test_no_copy_gives_up_what_its_original_owns`
