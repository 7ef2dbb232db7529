# A cache of a class was refused

- **Found by:** the project's own review. b040fc4 does not have it.
- **How it showed:** `NotSerializable` for an `fn` that uses `functools.cache(int)`, `functools.cache(Fraction)` or a cached class with an abstract base.
- **Cause:** A cache's attributes had begun to travel, and functools copies all the members of a class into them.
- **Fix:** The copies of a library's class stay behind, as does the registry of an abstract class. A worker's functools makes them again.
- **Cost:** None.
- **Test:** `tests/answers/test_state_of_classes.py::test_a_cache_of_a_class`
