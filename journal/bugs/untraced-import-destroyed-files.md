# On a node that forbids `ptrace`, compiled code in an import emptied the user's results
- **Found by:** an independent model tester (`untraced_import_empties_a_file`).
- **How it showed:** The results file was empty after the call.
- **Cause:** Only a tracer saw compiled code.
- **Fix:** The worker first tries the import in a fork. That has a seccomp listener, which the worker serves with the tracer's rules, and a refusal ends the job before the real import. The worker relays the fork's questions to the driver: at first a module with a computed name ended the trial early. The listener's faults, that it stays and that a signal can fail a call, end with the fork. After a harmless trial, programs need no Landlock, so `git` can remove its lock.
- **Attempts that failed:** Landlock in a throw-away thread, on paper. As a trial it tells nobody what it has denied, and C code may ignore the error. As the import itself it would bind every pool that a library starts there, for good, and `signal.signal` would fail.
- **Not done:** An import that does otherwise the second time, a fork that waits for a thread of the worker's (it is given up after 5 s), and kernels before 5.5. The wrappers of five libraries stay for those.
- **Cost:** On such nodes each worker imports a module twice, so what that appends to a log is there once more.
- **Test:** `tests/usercode/test_imports_and_files.py::test_compiled_code_is_guarded_where_ptrace_is_forbidden` and the next two
