# A cached gufunc failed every job

**Found by** an independent model tester, at 90993cce.

**How it showed.** `TypeError: ... unexpected keyword argument 'py_func'` for a module with `@guvectorize(cache=True)`.

**Cause.** Our wrapper of numba's `Cache.__init__` renamed a parameter that numba passes by name.

**Fix.** It has numba's name.

**Cost.** None.

**Test.** `tests/answers/test_libraries_hooks.py`.
