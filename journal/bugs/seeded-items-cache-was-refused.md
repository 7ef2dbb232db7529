# A cache that could not follow the schedule was refused

- **Found by:** an independent model tester.
- **How it showed:** `ImpureFunction` for a draw after filling the item's own entry, and for a cache that seeds itself and calls another.
- **Cause:** [An earlier fix](cache-fill-moved-a-seeded-items-draws.md) let no seed serve across any fill that draws.
- **Fix:** Seeds serve across the item's own entry if the items are a `range`, and across a fill inside a cache that has no arguments and has seeded. Other items may come twice, and then the second finds the entry made and draws other numbers. Derived keys and emptied caches [stay refused](../open-bugs.md), and the message names a remedy that fits them.
- **Cost:** Two caches with no arguments that seed differently and share an inner entry are not noticed.
- **Test:** `tests/answers/test_draws_of_caches.py`
