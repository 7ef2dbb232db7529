# Workers ignored one library function that was put in the place of another

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** After `statistics.fsum = max`, workers used the real one, with no error.
- **Cause:** Only the user's own code, and what `fn` names, counted as a [patch](patched-library-was-ignored.md).
- **Fix:** So does a function under another name, if the user's code that is running at the call names the module and assigns that attribute.
- **Cost:** The script's bytecode is read once.
- **Test:** `tests/answers/test_state_of_libraries.py`, "inner alias"

A name in a string counts too, for `setattr`, `vars` and `mock.patch` (the row "by its text"). Nothing records who assigned a global, and libraries patch each other, so comparing all of them would refuse right programs (reasoned).
A patch under a computed name, or by a module that is not running, is left to condition B.
