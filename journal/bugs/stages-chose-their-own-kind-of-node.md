# Each stage chose its kind of node, so a job lost its saves, never ended, or mixed two kinds' bits
- **Found by:** an independent model tester, at b040fc4 (`two_kinds_never_finish`, `pause_deletes_saved_work`, `merge_on_other_kind`).
- **How it showed:** After one restart a job threw its saves away 35 times in 120 s. A change of kind overwrote the first kind's saves. A merge on the other kind gave bits that neither gives.
- **Cause:** Overlapping stages each preferred the kind of an earlier one, and nobody looked at a merge's kind. Both kinds saved into one entry.
- **Fix:** The call owns its kind, and each job begins on it. If one has to leave it, all the running jobs are cancelled, and the call starts again in a new entry.
- **Cost:** The folder holds both kinds' entries.
- **Test:** `tests/checkpoints/test_losses.py::test_a_call_changes_its_kind_of_node_once_and_keeps_the_first_kinds_saves`, `tests/checkpoints/test_losses.py::test_a_merge_on_another_kind_of_node_is_not_used`
