# After a change of its kind of node, a call kept old bad items and ignored its saves
- **Found by:** an independent model tester (`kind_change_keeps_old_bad_items`, `return_to_the_first_kind_ignores_its_saves`).
- **How it showed:** `bad_items` listed an item that counted. Back on its first kind, a call mapped again what it had saved there.
- **Cause:** `Work.start_again` dropped only the values, and never looked in the folder.
- **Fix:** It forgets the bad items too, and resumes as a new run would. No stage begins until it has.
- **Cost:** The nodes wait while the saves are compared.
- **Test:** `tests/checkpoints/test_losses.py::test_a_call_that_changes_its_kind_takes_up_that_kinds_saves_and_bad_items`
