# A worker's import replaced a variable that the script had set again

- **Found by:** the project's own review.
- **How it showed:** The script set `GAIN=5` before each call, and a module that only workers import set it to 2. The calls saw 2 and 2, and a loop 2 and 5.
- **Cause:** The caller's value was compared with that at the first import, and was equal.
- **Fix:** The caller keeps the very object that `os.environ` held then. Any assignment makes another, and a later call's import raises `InputChanged`. Python shares values of one byte, so such a one is first exchanged for an equal private object.
- **Cost:** A script that restores the variable between calls is refused too, as it would undo a loop's import.
- **Test:** `tests/usercode/test_workers_own_modules.py::test_nor_what_it_has_set_to_the_same_value_again`

To remove a variable that is unset, or to give a library's setting the value that it has, leaves no trace in the caller. Such a script cannot be told from one that does nothing, so that stays open.
