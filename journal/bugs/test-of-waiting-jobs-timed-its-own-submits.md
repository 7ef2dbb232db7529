# The test of waiting jobs timed its own submits
- **Found by:** the project's own review, in a run of the suite under heavy load.
- **How it showed:** `test_waiting_jobs_fail_with_the_first_when_no_node_is_left` timed out once.
- **Cause:** The test was wrong. Each of its 400 jobs had `timeout=20`, which runs from its `submit`, and the node was killed only after the last one. The submits take 4 to 8 s, so on a machine three times as slow the first jobs rightly time out.
  A `submit` there takes 9 ms of processor time, the same for the first hundred as for the third. At b040fc4 it took 2.4 ms (one run each, on a busy machine).
- **Fix:** The 20 s count from the kill. Once the running jobs have failed, the wait for nodes becomes endless, so a job that waits in its turn fails the test on any machine.
- **Cost:** The old limit also caught [a `submit` that copied every module](submitted-job-saw-later-globals.md). A test that counts copies now does that.
- **Test:** The same, which fails without `fail_waiting`, and `tests/usercode/test_state_at_the_call.py::test_submitting_a_method_copies_nothing_of_a_module_that_it_cannot_meet`.
