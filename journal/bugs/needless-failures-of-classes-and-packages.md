# A lazy property, a namespace package's file and a nested model failed jobs

- **Found by:** independent model testers (`module_class_with_a_lazy_property_fails`, `namespace_packages_resource_is_not_found`, `unused_nested_model_is_refused`).
- **How it showed:** `NotSerializable` or `FileNotFoundError`, for programs that a loop runs.
- **Cause:** A descriptor that was made again still brought its lock. A namespace package got the reader of a file. Only atoms travelled as a model's defaults.
- **Fix:** A descriptor's attributes are searched for what has no state. The reader has the package's folders. Containers of plain data, paths and UUIDs travel too.
- **Cost:** None.
- **Test:** `tests/answers/test_state_of_classes.py`, `test_libraries_look_ups.py` and `test_modules_classes.py`
