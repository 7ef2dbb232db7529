# A script that was run again ended with an early round's outputs
- **Found by:** an independent model tester (`round0_clobbers_outputs`, `rerun_leaves_early_outputs`).
- **How it showed:** It exited normally, with round 0's data in the final files.
- **Cause:** Round 0 started afresh, since it had been pruned, or since h5py looks before it writes and so its outputs counted as a cache. The later rounds then skipped their writes.
- **Fix:** An entry records which of its outputs the script later read, replaced or removed. A save is not used if an output has changed that the script reads, or that nothing replaces and that holds what an earlier point of the script left. What a later round replaces is no cache. To redo every call whose outputs have changed would be simpler, but an inversion with work files would never outlast a time limit.
- **Cost:** A new file in an entry, and an audit hook in a caller whose calls have outputs. Rounds that share names which the script reads are all mapped again.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_killed_script_ends_with_the_files_of_an_uninterrupted_run`
