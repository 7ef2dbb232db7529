# A rejected save survived

Found by a model's review of 90993cce. After `ImpureFunction`, `read_checkpoint` still gave the rejected sum if `unlink` had failed or the job had moved to a new entry.

- **Cause.** Rejection used the pruning code, which suppresses errors and syncs nothing, and knew only the present entry.
- **Fix.** It is a synced `void` file in every entry that the call has written or resumed. If that fails, the error gets a note with the entry's name.
- **Test.** `test_a_rejected_save_is_never_used`.
