# Outputs, failed attempts and an outage counted as changed inputs
- **Found by:** an independent model tester, at b040fc4 (`overwritten_outputs_stop_a_resume`, `failed_open_spoils_resume`, `retry_in_outage_ignores_checkpoint`).
- **How it showed:** An unchanged job resumed 0 of its saved items.
- **Cause:** A file that was named, or opened for updating, was an input. So was one that a sick node had not found. With no node connected, every processor differed.
- **Fix:** A file is an input only if it was read, mapped or looked at. A failed attempt counts only if its item gets a stand-in. With no node at hand the first stage decides on the processor, and the comparison of files waits for a node.
  The tracer then made other unchanged jobs start afresh, as an independent model tester found:
  - Another Python's import listed its script's folder (`python_child_never_resumes`). Only the modules there count now, and `__pycache__` counts nowhere.
  - A link that the task had made was an input (`linked_input_in_a_run_folder_never_resumes`). Its target is now.
  - SQLite's index and empty log, and named semaphores, were inputs (`sqlite_in_wal_mode_never_resumes`, `spawned_pool_never_resumes`).
- **Cost:** `submit` can wait a minute for a node, if there is a save to compare.
- **Test:** `tests/checkpoints/test_evidence.py::test_an_output_is_no_input`, `tests/checkpoints/test_evidence.py::test_an_attempt_that_failed_and_was_repeated_is_no_evidence`, `tests/checkpoints/test_losses.py::test_a_call_that_is_made_while_no_node_is_up_resumes`
