# Each worker's first item set the limits of a `Normalize`

- **Found by:** an independent model tester (`autoscaling_norm_gives_each_worker_its_own_scale`).
- **How it showed:** 495.5 for 2600, where b040fc4 refused the job. A set in `args.cache` was not watched either.
- **Cause:** Any private field of a library's object that had been `None` could be filled, and any field with a name like a cache's was left out.
- **Fix:** The field behind a property with a setter counts, unless a method without arguments fills it. A public field is a library's cache only if its class mentions it.
- **Cost:** None known.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_write_is_refused_with_its_remedy` ("limits that the first item sets", "the program's cache in a library's object")
