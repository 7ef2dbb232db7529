# The item that filled a cache of cachetools could change the value

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** Later items read the change, in that worker only, with no error.
- **Cause:** The value was first marked at the task's end.
- **Fix:** A worker wraps the function that `cachetools.cached` calls, and marks each value as it is made.
- **Cost:** One more look at each new value.
- **Test:** `tests/usercode/test_mappings_called_caches.py::test_so_is_one_that_only_the_item_which_fills_it_makes`
