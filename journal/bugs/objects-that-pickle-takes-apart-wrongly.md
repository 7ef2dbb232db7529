# An attribute dict came apart, and a delegating value could not come back

- **Found by:** an independent model tester, at b040fc4 (`attribute_dict_comes_apart`, `value_that_delegates_cannot_come_back`).
- **How it showed:** 10 for 60, and `RecursionError`.
- **Cause:** pickle gives `self.__dict__ = self` a new dict, and asks an empty object's `__getattr__` for `__setstate__`.
- **Fix:** both have a reduction, which serves inputs, results and copies alike.
- **Cost:** none known.
- **Test:** `tests/answers/test_classes_by_value.py::test_a_class_is_the_callers`
