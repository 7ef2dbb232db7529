# A pause of both holders failed a call over persisted values
- **Found by:** an independent model tester at d15d7a2e (`brief_pause_of_both_holders_fails_the_call`).
- **How it showed:** `InputChanged` after 6 s of a 15 s pause. The same call then succeeded.
- **Cause:** A failed repair failed its askers, whether the holders had gone or were only silent.
- **Fix:** After such a failure only what no node has is mapped again, and the call waits for the rest, with a warning. A failed fetch no longer drops a silent node's copy.
- **Cost:** If both machines have lost power, the call waits until its `timeout`, or until their addresses refuse connections.
- **Test:** `tests/faults/test_persisted_values.py::test_a_call_waits_for_silent_holders_of_what_no_repair_brings_back`
