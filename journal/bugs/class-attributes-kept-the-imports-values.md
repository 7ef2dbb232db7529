# Some attributes of a module's class kept the import's values

- **Found by:** an independent model tester, at b040fc4 (`class_attributes_left_behind`, `keyword_dataclass_keeps_imports_default`, `enum_members_keep_old_state`, `accessor_class_keeps_imports_attribute`, `abc_registration_is_lost`).
- **How it showed:** A static ufunc, a table on an enum, a keyword-only default, a member's private attribute, an object that is pickled by its name, an accessor's attribute and `Base.register(tuple)` were all as the import left them.
- **Cause:** The test of what is the user's left these out, and a class that only a library's registry reaches was never filled.
- **Fix:** They travel. So does each class that a module hands to a `register...` function. To send every class of a module would send secrets that no code names, so one that a library has come to hold in another way is still not filled.
- **Cost:** None known.
- **Test:** `tests/answers/test_modules_classes.py::test_a_modules_class_is_as_the_caller_has_it`
