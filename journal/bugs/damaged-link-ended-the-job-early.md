# A link that damaged items ended the job within a minute
- **Found by:** an independent model tester (`damaged_link_ends_the_job_early`).
- **How it showed:** `JobError: no node can run the job ... BadFrame` after 60 s, where the manual bears with failing transfers for two minutes.
- **Cause:** A node gave a job up after 100 failed fetches in a row from its driver. Only time-outs were left to the driver to judge.
- **Fix:** So are damaged frames and broken connections. The driver sets the node aside, or raises `NoProgress`.
- **Cost:** None known.
- **Test:** `tests/nodes/test_limits.py::test_a_link_that_keeps_damaging_a_page_is_waited_out`
