# A write to a library's object was spared for its name
- **Found by:** an independent model tester (`counter_on_a_torch_layer_is_not_refused`), after derived fields were spared.
- **How it showed:** A counter kept as `layer.result` gave 20 for 36.
- **Cause:** Any name that a query method assigns counted as a derived field, its own variables included.
- **Fix:** Only what it assigns to `self` counts.
- **Cost:** None known.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_field_is_not_spared_for_the_name_of_a_methods_variable`
