# `fn` could count in a library's global

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** Each worker counted for itself, with no error.
- **Cause:** A library's globals are not watched.
- **Fix:** A number is watched if the job's code adds to that attribute or subtracts from it. Other assignments stay allowed, since shims make them. So is a list, dict or set that the module did not have, if a line that names it calls `append`, `extend`, `insert`, `add` or `update`.
- **Cost:** None measured. A module that only `fn`'s body imports is not covered.
- **Test:** `tests/answers/test_state_of_libraries.py::test_a_count_in_a_library_is_refused`

The function must also name that container as an attribute. Without that, `test_a_worker_that_leaks_is_replaced` was refused, whose list no item reads.

What `fn` leaves through a library's own functions stays open (`tests/known_bugs/code/fn_leaves_an_entry_in_a_library.py`). Libraries' globals [also change on reads](cached-array-comes-without-its-effects.md), so to watch them refuses right programs.

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
