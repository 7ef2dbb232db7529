# After one kill, every later run raised `InputChanged`
- **Found by:** an independent model tester (`worker_logs_refused`, `removed_output_refuses_listing`, `same_bytes_refused`, `remove_the_entry_2n`).
- **How it showed:** An unchanged script could not go on until its saved work was removed, and that took 11 runs for 4 rounds.
- **Cause:** Any output with another mtime counted as a later round's, and a refusal changed nothing for the next run.
- **Fix:** A log may grow, a shared file may have been changed by the call's unsaved items or by `verify=`, the same bytes are the same output, and what the script has removed is rightly gone. [Known reads](restart-left-an-early-rounds-outputs.md) make the writer start afresh beforehand. A refusal is recorded, and the next run skips no write from there on.
- **Cost:** Nodes digest outputs, after the inputs and within the same allowance.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`, `tests/checkpoints/test_evidence.py::test_a_script_never_reads_a_later_rounds_files`
