# A paused caller's items kept all cores
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Another caller's ten trivial items had not begun after 120 s.
- **Cause:** A worker that waits for its lease uses processor time, so it never counted as idle.
- **Fix:** It makes way for other jobs as soon as its caller counts as silent.
- **Cost:** Its item is mapped again.
- **Test:** `tests/faults/test_no_lease.py::test_a_held_item_gives_its_core_to_another_caller`
