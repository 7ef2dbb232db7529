# A job that used `functools.cache(SomeClass)` did not load on Python 3.15
- **Found by:** CI.
- **How it showed:** `AttributeError: type object 'object' has no attribute '__weakref__'`.
- **Cause:** the wrapper copies the class's `__dict__` and `__weakref__` descriptors. Python 3.15 shares these among classes and names `object` as their owner, so cloudpickle looked for them there.
- **Fix:** a worker takes them from a plain class of its own.
- **Cost:** none known.
- **Test:** `tests/answers/test_identity.py::test_an_object_is_itself`, the row "keys that equal their copies".
