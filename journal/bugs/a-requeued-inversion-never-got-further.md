# An inversion that was run again never got further
- **Found by:** an independent model tester, at b040fc4 (`inversion_never_gets_further`).
- **How it showed:** Five runs in a row each finished 5 of 16 calls and resumed nothing.
- **Cause:** The folder kept the 4 newest finished entries, so doing a call again evicted the next one that was needed.
- **Fix:** A finished entry is pruned only once its script has ended normally, which a file `ended` records. At first `sys.exit` counted as that, whatever its status (`exit_between_calls_deletes_the_finished_calls`). Python shows the status to nobody, so after `sys.exit` entries stay until the same command has been run again, 14 days or more later, and has not asked for them. At first any job's pruning dropped them after 14 days. All but the newest 4 keep one value. Those 4 keep their parts, which a longer job needs.
- **Cost:** One image on disk for each call of a script that has not ended. Those of a killed script that is never run again stay until the user removes them.
- **Test:** `tests/checkpoints/test_calls.py::test_an_inversion_keeps_its_calls_until_it_ends_and_then_its_folder_is_bounded`, `tests/checkpoints/test_saving.py::test_finished_calls_stay_until_their_script_has_ended`
- **Found later:** noting the script's frame left a cycle that held a checkpointed call's inputs until a collection, so resizing one raised `BufferError` now and then. Test: `tests/usercode/test_ends_of_calls.py::test_noting_the_main_frame_keeps_no_callers_locals`.
