# A node passed `--memory` while an idle worker was letting go of a model
- **Found by:** `test_jobs_that_do_not_fit_together_take_turns`, in about one run of five on an overloaded machine.
- **How it showed:** 455 to 510 MB on a node of 450 MB.
- **Cause:** An ended job's blocks counted as free once its workers were idle. They are free only when each has answered `Unload`, and the next job's pages were made meanwhile.
- **Fix:** They count as mapped until then. A job that needs the room ends those workers, as it would any idle ones.
- **Cost:** A job that waits for that memory may start with new workers.
- **Test:** `tests/sharing/test_sharing.py::test_a_model_counts_until_an_idle_worker_has_let_go_of_it`
