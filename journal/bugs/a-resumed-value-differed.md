# A saved value came back different, or could not be saved or read
- **Found by:** an independent model tester, at b040fc4 (`resumed_value_differs`, `bfloat16_tensors_are_refused`, `read_checkpoint_fails_on_record_keys`).
- **How it showed:** An object that referred to a part twice gave `near 28` for `near 2016` after a resume. A Window in an object became an array. bfloat16 was refused, and a record as a key raised `TypeError` in a reader without its class.
- **Cause:** The format held a tree, with dense Windows and only numpy's types.
- **Fix:** Version 2 of a value's file has forms for shared parts, views, Windows, other tensor types, aligned records and lone surrogates. A stand-in for a key can be hashed. Refusing views in objects was tried first: it stopped sound jobs, and missed views in dicts (`object_with_a_view_is_refused`, `resumed_views_come_apart`).
- **Cost:** b040fc4 cannot read a value that needs version 2, such as a Window. A `Counter` or `OrderedDict` with attributes is now refused.
- **Test:** `tests/checkpoints/test_format.py::test_types_and_shared_parts_come_back`, `tests/checkpoints/test_format.py::test_what_would_come_back_otherwise_is_refused`, `tests/checkpoints/test_format.py::test_a_tensor_comes_back`, `tests/checkpoints/test_format.py::test_a_reader_without_the_classes_gets_stand_ins`
