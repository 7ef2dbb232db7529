# New checks of users' code broke programs that were right

- **Found by:** an independent model tester, who read the fixes.
- **How it showed, cause and fix:**

| It showed as | Cause | Fix |
|---|---|---|
| 6 for 12 | A `__new__` with arguments was skipped, though `__getstate__` counted on it. | A class with such hooks gets its `__new__`, unless that raises or gives another class. |
| A key with `hash(self.id)` was refused | `co_names` does not tell `self.id` from `id(self)`. | `id` must be a global. |
| A key that sets its `__dict__` was refused for a cached property | Its state is a pair. | The pair is compared as one dict. |
| `RecursionError` in a chain of caches or cached properties | Our wrappers used up the stack. | Each adds its own frames to the limit while it runs. |
| "Already registered" in the second call | A module whose cache was filled was imported twice in one process. | The worker ends with its job. Clearing the cache would run a cached set-up twice. |
| A `fastmath` kernel's helper was refused | It was compiled again without the options that it had inherited. | It gets them, and nothing is concluded if the versions' tags differ. |

- **Cost:** New workers in each call that fills a cache of a module that only `fn` imports. See also [unique names](cached-unique-name-meant-otherwise.md) and [JAX's traces](stale-jax-trace.md).
- **Test:** rows of `tests/answers/test_state_of_classes.py` and `test_libraries_look_ups.py`, and `tests/usercode/test_caches.py::test_such_a_module_is_not_imported_twice_in_one_process`
