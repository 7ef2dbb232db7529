# An `imap` that was left early hid its stand-ins

**Found by** an independent model tester, at 90993cce.

**How it showed.** A loop took three values of `on_error` and broke off. There was no warning, and `bad_items` was empty.

**Cause.** Only the job's last step told of them.

**Fix.** Each stand-in enters the report as it is yielded, and the generator warns as it ends unless the last step has.

**Cost.** One look-up for each value.

**Test.** `tests/answers/test_imap.py`.
