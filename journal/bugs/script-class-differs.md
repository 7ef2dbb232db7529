# A script's class or enum was another in workers

- **Found by:** an independent model tester, at b040fc4 (`script_class_loses_an_override`, `script_class_attributes_are_sorted`,
  `script_enum_member_has_another_number`, `script_enum_with_an_alias_fails`, `script_metaclass_misses_its_globals`).
- **How it showed:** a subclass ran its base's method and order, `vars()` came sorted, a float enum gave 9 for 20,700, and an alias or a metaclass's registry
  failed the job.
- **Cause:** cloudpickle sorts a class's members, drops those that a base has too, builds an enum from its values alone, and runs the metaclass again.
- **Fix:** `_pack/classes` takes the class apart itself: all its own members in order, an enum's aliases and each member's own number, and no second run of the
  user's metaclass unless that registers with a library.
  The first version lost an enum's further values and failed on `np.float64` (`script_enum_loses_its_other_values`), so each member is now made by its built-in base.
- **Cost:** none known.
- **Test:** `tests/answers/test_classes_by_value.py::test_a_class_is_the_callers`
