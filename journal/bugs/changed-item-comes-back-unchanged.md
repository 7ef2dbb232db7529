# An item that `fn` changed and returned came back without the change

- **Found by:** an independent model tester, at b040fc4 (`changed_item_comes_back_unchanged`, `changed_key_comes_back_unchanged`).
- **How it showed:** The caller got its own object, without the sorted dict, the new attribute or the shifted coordinates.
- **Cause:** "Unchanged" meant an equal summary, which is the loose one of the trial of `op`. A key was not compared at all.
- **Fix:** `_values/sameness` compares types, order and bits all through, and whatever it cannot prove counts as changed. A key that has changed raises `ImpureFunction`, since neither the caller's object nor a copy would be right. Equal pickles were no use as the proof: they differ with interned strings and the order of sets.
- **Cost:** A program whose `fn` fills a memo in an item's key, other than a `cached_property`, must list those objects in `scratch=`. A result with changed objects is unpickled once more for each level of them.
- **Test:** `tests/answers/test_identity.py::test_a_changed_item_comes_back_with_the_change`, `tests/answers/test_identity.py::test_a_changed_key_is_refused`
