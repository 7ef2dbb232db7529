# A brief reset at a job's end failed it
- **Found by:** an independent model tester (`brief_reset_at_the_end_fails_the_job`).
- **How it showed:** `JobError` for a lost worker, although none was lost and all lines arrived.
- **Cause:** One refused dial was proof that a node with unfinished output had gone.
- **Fix:** The call waits for such a node as for a silent one, and raises only if it is not back by then.
- **Cost:** If the node was killed, the `JobError` comes up to 30 s after the kill.
- **Test:** `tests/usercode/test_files_left_open.py::test_a_node_that_refuses_a_dial_at_the_jobs_end_has_lost_nothing`
