# A look that matched no note passed unchecked

Found by reading the first prototype of [putting files back](../putting-files-back.md), whose study had listed it as left. One miscount of the calls let a changed listing through.

- **Cause.** A note held only at its exact count of calls and changes.
- **Fix.** A note holds until the next for its name. A look with none stops the run, unless the restart is beyond the earlier attempts, or the path is missing, the attempt's own, or older than the run.
- **Cost.** None measured. Repeated looks need fewer notes.
- **Test.** The rows `new-look` and `shifted-look` of `test_a_restart_that_would_be_misled_is_stopped`.
