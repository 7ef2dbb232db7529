# A cached network whose weights are loaded was refused

- **Found by:** an independent model tester.
- **How it showed:** `ImpureFunction` for a cached GRU or LSTM in a seeded item, and for any network in a `cached_property`.
- **Cause:** The trial under other seeds compared pickles, which show whether equal strings are one object. In a process's first GRU the weights' names are. A property was not tried at all.
- **Fix:** The trial compares strings by value, and tries properties too. Reading it showed a wrong answer: a fill passed the trial if another cache kept its draws. The inner fill is now tried as well.
- **Cost:** Such a property is computed 2 to 32 more times in each worker.
- **Test:** `tests/answers/test_draws_of_caches.py`
- **Later:** The repeated calls were [removed](../cutting-the-worker.md#cut), and such a fill is refused.
