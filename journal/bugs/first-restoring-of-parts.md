# The first restoring of parts split an object, and refused too much

- **Found by:** an independent model tester, at 04adf29 (`restored_item_holds_two_copies_of_a_part`, `generator_sets_a_cached_property_unseen`, `generator_that_logs_its_reads_is_refused`).
- **How it showed:** An object that an item held twice arrived as two, a swept `cached_property` had its last value, and a reader's own log raised `InputChanged`.
- **Cause:** A part was kept if its containers were intact, which overlooked plain objects. Cached values were not compared. Any `fn` but a function was taken to call every method.
- **Fix:** A part is kept only if nothing that it reaches is replaced. The names in an `attrgetter` or a `methodcaller` count as `fn`'s.
- **Cost:** Methods are still matched by name alone, so a namesake can cause a needless refusal.
- **Test:** `tests/answers/test_drawing.py::test_only_what_has_changed_is_restored`
