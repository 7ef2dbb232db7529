# Subclasses changed at each copy or hop

- **Found by:** an independent model tester, at b040fc4 (`kept_exception_is_garbled`, `subclass_converts_its_value_twice`, `array_subclass_loses_its_slots`).
- **How it showed:** A kept exception read "bad shot bad shot 5", a float subclass converted its value twice, and an array subclass lost its slots.
- **Cause:** pickle calls the class, or its `__setitem__`, on what that has made already. Our own reducer of arrays sent only `__dict__`.
- **Fix:** `_python/reductions` rebuilds them through the built-in base, unless the class has its own way to be pickled. Copies use it too.
- **Cost:** None known.
- **Test:** `tests/answers/test_forms.py::test_a_subclass_is_rebuilt_without_its_hooks`
