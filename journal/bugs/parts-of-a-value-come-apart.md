# The parts of one value came apart as it was copied

- **Found by:** an independent model tester, at b040fc4 (`list_and_keys_of_one_value_come_apart`, `closure_in_a_value_sees_the_original`, `returned_parameters_lose_their_gradients`).
- **How it showed:** Events in a list were no longer the keys of the dict beside it, a value's own lambda saw only the first item, and returned parameters had no gradients.
- **Cause:** A value was copied part by part, and each part knew only its own keys. Functions were never copied. A parameter's `__deepcopy__` drops its gradient.
- **Fix:** The keys of the whole value are found before any part is copied. A function or a bound method that holds a part of the value is copied with it. Tensors keep their gradients.
- **Cost:** One more walk over a value that is copied.
- **Test:** `tests/answers/test_identity.py::test_an_object_is_itself`, `tests/answers/test_identity.py::test_a_librarys_objects_as_keys`
