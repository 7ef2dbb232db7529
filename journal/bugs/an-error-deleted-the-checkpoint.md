# An error that said nothing of the saved values deleted them
- **Found by:** an independent model tester, at b040fc4 (`unreachable_model_deletes_the_checkpoint`, `refused_resume_deletes_the_checkpoint`, `mismatch_deletes_checkpoint`).
- **How it showed:** After a 3 s outage of the model's folder, or one resume on a misconfigured node, the next run resumed 0 of 128 saved items.
- **Cause:** The saver removed the entry for any `EnvironmentMismatch` or `InputChanged`. A mapped file whose path could not be opened counted as changed.
- **Fix:** Only `ImpureFunction` and `NotAssociative`, which put every value in doubt, void an entry. A failed `verify=` goes back to the save that the run began with. A mapped file that is out of reach is asked through a descriptor.
- **Cost:** With `verify=`, a resumed run keeps the earlier run's last save on disk until it ends.
- **Test:** `tests/checkpoints/test_losses.py::test_an_error_that_says_nothing_of_saved_values_leaves_them`, `tests/checkpoints/test_losses.py::test_a_model_that_is_out_of_reach_for_a_while_has_not_changed`, `tests/checkpoints/test_losses.py::test_a_resume_that_fails_verify_leaves_the_earlier_runs_work`, `tests/checkpoints/test_saving.py::test_a_run_whose_values_are_wrong_takes_back_only_its_own`
