# A module's class had the import's bases, fields and enum members

- **Found by:** an independent model tester, at b040fc4 (`settings_made_before_an_import`, `edit_takes_effect_without_reload`, `reloaded_base_class_changes_subclass`, `subclasses_follow_an_earlier_job`).
- **How it showed:** After `config.ORDER = 4; import solver`, an edit, or the reload of only a base class, workers ran another class than the caller's. `__subclasses__()` followed the order of earlier jobs' imports.
- **Cause:** Only members were laid over the import's class, and nothing compared the rest.
- **Fix:** A job brings each class's outline, and a difference raises `NotSerializable`. A class whose base was reloaded travels by value. A base with no name is found through its subclass, and gets the caller's members. `__subclasses__()` gives the caller's list. A compiled module that was built again after the caller loaded it is refused.
- **Cost:** Programs whose classes depend on what was set before their import are refused.
- **Test:** `tests/answers/test_modules_classes.py::test_a_class_that_the_import_makes_otherwise_is_refused`, `tests/answers/test_modules_classes.py::test_a_modules_class_is_as_the_caller_has_it`
- **Regression:** A model tester found that a pydantic model was refused if a default differed in the import, as a time does (`pydantic_default_is_refused`). Plain defaults now travel, and the model and those that hold it are rebuilt. A model that only another's field names had been missed, and kept the import's defaults. Test: `tests/answers/test_modules_classes.py::test_a_modules_class_is_as_the_caller_has_it`
