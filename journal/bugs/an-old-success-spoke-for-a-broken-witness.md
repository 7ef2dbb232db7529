# An old success spoke for a witness that had broken down since

- **Found by:** an independent model tester at 8f651130.
- **How it showed:** An outage with two kinds of error gave 7 for 8. A sick witness was asked 400 times, until `timeout`.
- **Cause:** A witness's retried errors were dated at its last doubt, or at 0, so any earlier success there passed for a later one.
- **Fix:** Only a task that begins after the breakdown is heard of proves that node.
- **Cost:** Such a verdict may need one more probe.
- **Test:** `tests/core/test_evidence_of_failures.py::test_a_success_before_a_witness_broke_down_does_not_speak_for_it`
