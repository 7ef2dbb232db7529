# A holder that went silent between calls got no successor
- **Found by:** an independent model tester at d15d7a2e (`silent_holder_between_calls_gets_no_new_copy`).
- **How it showed:** One of three nodes hung, and minutes later another was killed. Persisted `cKDTree`s were lost, although the third node was idle.
- **Cause:** With no job, only the ends of a running copy were watched.
- **Fix:** While any value is irreplaceable, the driver asks each node that has been quiet for a second for a sign of life.
- **Cost:** One small message to each node every 2 s, and a third copy after a pause of over about 5 s.
- **Test:** `tests/faults/test_persisted_values.py::test_they_get_a_new_copy_if_a_holder_goes_silent_between_calls`
