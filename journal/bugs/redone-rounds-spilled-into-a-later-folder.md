# Redone rounds spilled into a later round's folder
- **Found by:** an independent model tester (`redone_rounds_spill_into_a_later_rounds_folder`).
- **How it showed:** The script renamed `out` to `roundK` unless that existed. After a kill the last folder had all three rounds' files.
- **Cause:** [A renamed folder's outputs](renamed-folder-lacked-a-rounds-outputs.md) were written again, and the script did not repeat its rename.
- **Fix:** A rename in the block of `if not ...exists(...):` lets the call resume while the new name exists. If it then runs after all, it raises `InputChanged`. To treat every rename so would fail each second run of a script that replaces its old folder.
- **Cost:** It goes by the script's text. At first it read only the line above, and a tester showed that a comment there brought the bug back. Other guards still spill, which is a known bug.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`, `tests/checkpoints/test_own_writes.py::test_a_folder_is_not_renamed_without_the_outputs_that_an_earlier_run_moved`
