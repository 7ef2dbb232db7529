# A `__setstate__` read the import's value of the global that holds its object

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** 32 for 8, with no error.
- **Cause:** A global is assigned only when its value has loaded.
- **Fix:** The job is refused if a field or an entry that the method names differs between the import's value and the caller's. If it or a helper uses the global in any other way, all of it is compared.
- **Cost:** So it is if the method uses that only as a default, or enters its object in a registry that the script has changed.
- **Test:** `tests/answers/test_modules_classes.py::test_so_it_is_if_it_has_read_the_global_that_holds_its_object`
