# Workers' questions drowned the caller
- **Found by:** an independent model tester, at 9f12bb3f, on 300 nodes (`*_costs_the_caller_a_thread_for_each_*`, `timeout_waits_for_all_queued_questions`).
- **How it showed:** A healthy job with a checkpoint, live values or a cached function never finished, and `timeout=` was passed by up to 66 s.
- **Cause:** Each worker or task asked the caller, and each question took a connection and two threads.
- **Fix and cost:** See [the decision](../workers-questions.md). The wire's version is now 10.
- **Test:** `tests/nodes/test_questions.py`
