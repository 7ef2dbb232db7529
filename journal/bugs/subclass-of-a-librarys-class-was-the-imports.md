# `__subclasses__()` of a library's class gave the import's classes

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** 28 for 140, with no error.
- **Cause:** No code named the class, so the caller's attributes did not travel.
- **Fix:** Where the job's code names `__subclasses__` and a library's class, the subclasses in the job's modules travel.
- **Cost:** None for other jobs.
- **Test:** `tests/answers/test_state_of_libraries.py`, "class among the subclasses of a library's"

A library's own registry gave the same 28 for 140. Now the caller describes each class that it does not send, and a worker fetches one that may differ from its import's, if a library holds it or is its base
(the row "classes that a library hands over"). Only such a difference costs a walk over the libraries' objects.
Weighed and not built: sending every such class would send models that the job never uses, and descriptors that fetch on first use would show in `vars()`.
It misses a class of a module that `fn` first imports by a computed name.
Describing 100 unsent classes of 10 methods each costs a call 10 ms on a busy machine.
