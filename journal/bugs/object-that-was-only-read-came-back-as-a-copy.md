# An object that `fn` had only read came back as a copy

- **Found by:** an independent model tester, at d15d7a2e.
- **How it showed:** `fn` looked up a date in each station's series and returned the noisy stations. `station not in noisy` then kept 10 for 5.
- **Cause:** Reads fill cached properties and libraries' private fields, and the two states were compared whole. A worker also copied numpy's global generator, which scipy's distributions hold.
- **Fix:** States that differ are compared again without what the check of `fn` takes for no write (`_pack/only_read`). The global generator is never copied.
- **Cost:** A second comparison for each changed object.
- **Test:** `tests/answers/test_identity.py::test_a_read_of_an_items_part_is_no_change_and_hides_none`

That rule alone would lose a change. So a new field still counts if the job's code assigns or adds to that name, if a method with an argument sets it, or if the class does not know it.
Most of this fix [was undone](returned-item-lost-its-cached-value.md), since it lost cached values. The object is still a copy if the caller has also changed it meanwhile, and to an `op` that compares objects (both by reading).
