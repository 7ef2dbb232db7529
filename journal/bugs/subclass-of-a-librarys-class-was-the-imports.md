# `__subclasses__()` of a library's class gave the import's classes

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** 28 for 140, with no error.
- **Cause:** No code named the class, so the caller's attributes did not travel.
- **Fix:** Where the job's code names `__subclasses__` and a library's class, the subclasses in the job's modules travel.
- **Cost:** None for other jobs.
- **Test:** `tests/answers/test_state_of_libraries.py`, "class among the subclasses of a library's"
