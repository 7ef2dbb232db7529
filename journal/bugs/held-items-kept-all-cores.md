# A paused caller's items kept all cores
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Another caller's ten trivial items had not begun after 120 s.
- **Cause:** A worker that waits for its lease uses processor time, so it never counted as idle.
- **Fix:** It lends its cores to other jobs once its caller counts as silent. At first it was killed, and a tester showed that items which skip existing outputs then kept 3 rows of 20.
- **Cost:** It is still killed if another job is waiting for memory, and such a file then stays short, as after any kill.
- **Test:** `tests/faults/test_no_lease.py::test_a_held_item_gives_its_core_to_another_caller`
