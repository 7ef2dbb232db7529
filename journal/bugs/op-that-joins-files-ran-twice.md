# An `op` that joins files ran twice in each merge

- **Found by:** an independent model tester.
- **How it showed:** 81 lines for 16 items, with no error, also with `check_op=False`.
- **Cause:** An `op` that may compare objects is [first run on copies](op-told-copies-from-their-objects.md), and nothing kept that run from writing.
- **Fix:** That run has the trial's guard, which stops it before a write. It is left out if `op` names a way to write that the guard cannot stop, such as `write`, `mkdir` or `execute`.
- **Cost:** Such an `op` gets copies, as it did before, so it cannot compare them by identity.
- **Test:** `tests/answers/test_identity.py`, the rows "but op ... only once"
