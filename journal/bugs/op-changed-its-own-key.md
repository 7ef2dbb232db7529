# op did not find an object that it changed in its own set

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** A dead shot was summed, with no error.
- **Cause:** What `op` changes is a copy, which is another key.
- **Fix:** `ImpureFunction`, if the object is a key of a set or dict that `op` names as a global or in its closure. `serial_map_reduce` refuses it too, since it would be as wrong. Other comparisons [stay open](../open-bugs.md).
- **Cost:** An `op` that names such a table and looks up only other objects is refused too.
- **Test:** `tests/answers/test_identity.py::test_an_op_that_changes_what_it_looks_up_is_refused`
