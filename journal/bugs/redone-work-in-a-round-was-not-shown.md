# Work that was redone in a round did not show in the report
- **Found by:** the project's own review, of [a failed soak](slight-lag-doubled-the-wait-for-a-gray-node.md).
- **How it showed:** A node was lost in the reduction, and others mapped its items again. Their timelines said `"reduce"` throughout, so the soak took the job for one that had needed nothing of the lost node.
- **Cause:** A node keeps its part in a round until that is called off, and `Member.note_activity` looked no further.
- **Fix:** A node in a round that maps another's items is shown as `"redo"`.
- **Cost:** None.
- **Test:** `tests/core/test_verdicts.py::test_work_that_is_redone_in_a_round_shows_in_the_timeline`
