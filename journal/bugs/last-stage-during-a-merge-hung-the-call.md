# A checkpointed call hung if its last stage came during a merge
- **Found by:** CI, after stages began to be saved while merges wait.
- **How it showed:** Two tests waited for ever with every item mapped.
- **Cause:** The saver took the stage while a worker merged the earlier ones into the total, and then waited for more news instead of merging again.
- **Fix:** It merges until no stage has come meanwhile.
- **Cost:** None known.
- **Test:** `tests/checkpoints/test_pace.py::test_op_is_tried_although_sections_split_its_run[4]`
