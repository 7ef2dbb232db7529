# A module's jinja2 environment did not load
- **Found by:** an independent model tester.
- **How it showed:** Once the caller had rendered a template, the job failed with `TypeError: Template.__new__() missing ...`. The last release ran it.
- **Cause:** The environment now travels, with its cached templates, and pickle calls `__new__` with no arguments.
- **Fix:** An object whose `__new__` needs arguments that pickle lacks is made without it, for a library's class as for the user's.
- **Cost:** None.
- **Test:** `tests/answers/test_state_of_libraries.py`
