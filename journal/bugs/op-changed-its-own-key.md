# op did not find an object that it changed in its own set

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** A dead shot was summed, with no error.
- **Cause:** What `op` changes is a copy, which is another key.
- **Fix:** `ImpureFunction`, if the object is a key of a set or dict that `op` names as a global or in its closure. `serial_map_reduce` refuses it too, since it would be as wrong. So it does if the object is, or is in, a variable or its field that `op` has on the right of `in`, `is` or `==`, or asks for `index` or `count`.
- **Still open:** A comparison inside a helper (`tests/known_bugs/values/op_changes_what_it_compares.py`). Python has no hook on `is`, so nothing shows what was compared. To refuse whenever `op` can reach the object would refuse one that only names the list of all shots.
- **Cost:** An `op` that names such a table and looks up only other objects is refused too.
- **Test:** `tests/answers/test_identity.py::test_an_op_that_changes_what_it_looks_up_is_refused`

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
