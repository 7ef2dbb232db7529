# On a node that forbids `ptrace`, compiled code in an import emptied the user's results
- **Found by:** an independent model tester (`untraced_import_empties_a_file`).
- **How it showed:** The results file was empty after the call.
- **Cause:** Only a tracer saw compiled code.
- **Fix:** Such a node [refuses the import](../code-that-runs-again.md).
- **The attempt that was undone:** The worker first tried the import in a fork, whose seccomp listener it served with the tracer's rules. That mended the script, and [gave wrong answers](import-trial-changed-answers.md).
- **Attempts that failed:** Landlock in a throw-away thread, on paper. As a trial it tells nobody what it has denied, and C code may ignore the error. As the import itself it would bind every pool that a library starts there, for good, and `signal.signal` would fail.
- **Test:** `tests/usercode/test_no_guard.py`
