# A function that was annotated with the script's `NewType` failed the job
- **Found by:** an independent model tester, at 5b467fb (`newtype_in_an_annotation_fails_the_job`).
- **How it showed:** `AttributeError: Can't get attribute 'ShotId' on <module '__main__'>`.
- **Cause:** a `NewType` pickles as its name, and a worker does not have the script.
- **Fix:** one that is no library's travels by value.
  At first a module's went by value too, and so was no longer the one in its classes (`modules_newtype_loses_its_identity`). What can be imported goes by name.
- **Cost:** none known.
- **Test:** `tests/answers/test_newer_syntax.py`, the class "NewType"
