# A small repair waited behind a long one
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A call over eight values of 0.1 s took 36 s, beside idle cores.
- **Cause:** A caller ran one repair at a time.
- **Fix:** Each wanted series has its own. Two wait for each other only if they need the same link, or one writes files.
- **Cost:** None. Repairs that write still queue.
- **Test:** `tests/faults/test_persisted_values.py::test_a_repair_does_not_wait_for_an_unrelated_one`
