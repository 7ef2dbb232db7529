# Repairs that shared a job, or ran side by side, left wrong files
- **Found by:** an independent model tester, on the change that made them do so. No release had it.
- **How it showed:** With no error, a link read a neighbour's half-written file, an edited input gave a mix of old and new files, and two calls with one scratch file swapped their results.
- **Cause:** The last link's digests were taken to vouch for the whole repair. But a value may be only a path, and the script's calls had run one after the other.
- **Fix:** A link that has written gets a job of its own, and no other repair runs beside it. The oldest goes first.
- **Cost:** Such chains queue for each link, as before.
- **Test:** `tests/faults/test_persisted_values.py::test_repairs_that_write_take_turns_in_the_order_of_their_calls`, and the row "writes" of `test_one_job_takes_lost_items_through_their_whole_chain`
