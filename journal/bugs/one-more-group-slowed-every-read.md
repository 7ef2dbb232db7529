# One more group on the node slowed every read

Found by a model tester, at be4b632f. It came with 6b5eb16d.

Small reads took 8.6 s for 0.8 under the caller's own account.

**Cause.** Any difference in rights made the tracer watch for refusals.

**Fix.** It does not if the node has the caller's account and all its groups.

**Cost.** If a file's mode denies the extra group what it gives to all others, only Python's own looks notice the refusal.

**Test.** `tests/sharing/test_callers_surroundings.py`.
