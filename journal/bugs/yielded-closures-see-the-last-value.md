# Functions that a generator yielded all saw its last value

- **Found by:** an independent model tester, at b040fc4 (`yielded_closures_all_see_the_last_value`).
- **How it showed:** [0, 9, 9, ...] for [0, 1, 2, ...].
- **Cause:** Functions counted as constants, so none was saved.
- **Fix:** An item that holds a function with a closure, or with defaults that can change, is saved as it is drawn.
- **Cost:** A walk over each item that is not flat.
- **Test:** `tests/answers/test_drawing.py::test_only_what_has_changed_is_restored`
