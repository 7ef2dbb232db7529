# A later call silently went without outputs that had been wiped
- **Found by:** an independent model tester (`wiped_h5_outputs_unnoticed`).
- **How it showed:** 8 for 45, after a kill and the loss of a scratch folder.
- **Cause:** A missing file that had been made after a look was taken for a cache, which the reader would make again.
- **Fix:** That exception is gone. A call starts afresh if an output that a later call has read is missing, and neither the script nor that call removed it.
- **Cost:** To remove a cache that a later call has read repeats the call that made it.
- **Test:** `tests/checkpoints/test_evidence.py::test_outputs_that_a_later_call_has_used_are_written_again_if_they_are_gone`
