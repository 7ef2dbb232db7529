# A worker's work file was taken for a table
- **Found by:** an independent model tester (`workers_work_file_is_taken_for_a_table`).
- **How it showed:** Each item emptied a file and then added to it. After a kill the call started afresh for lost rows.
- **Cause:** Its size had never fallen and had risen once, which passed for [a table's growth](table-lost-the-saved-items-rows.md).
- **Fix:** Over three quarters of its recorded sizes must differ.
- **Cost:** A work file that grows with nearly every item still counts.
- **Test:** `tests/checkpoints/test_own_writes.py::test_a_work_file_that_an_item_has_left_half_written_drops_no_saves`
