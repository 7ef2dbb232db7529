# A shutdown's SIGTERM counted as a worker's crash

- **Found by:** an independent model tester, at b040fc4 (`sigterm_to_all_counts_as_a_crash`).
- **How it showed:** `WorkerCrashed` from a node that was leaving, in about 1 try of 8 with `retries=0`.
- **Cause:** the node heard of its worker's death a turn before its own signal.
- **Fix:** a death by SIGTERM is judged a second later.
  At first an idle worker's death waited too, and the next job was given to it (`idle_workers_sigterm_fails_the_next_job`).
- **Cost:** a worker that alone gets SIGTERM is replaced a second later.
- **Test:** `tests/nodes/test_leaving.py::test_a_worker_that_dies_of_sigterm_just_before_its_node_has_it_uses_up_no_retry`
