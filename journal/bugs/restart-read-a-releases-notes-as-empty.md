# A restart read an earlier release's notes as empty

Found by an independent model tester, in the first prototype of [putting files back](../putting-files-back.md). No release had it. After an upgrade a run went on from its overwritten model: 112 for 106.

- **Cause.** Unknown fields were ignored.
- **Fix.** Notes have a format, and another one stops the restart. The record, logs and saves still open.
- **Cost.** A run does not outlive an upgrade. Its saves never did.
- **Test.** `test_a_restart_after_an_attempt_of_an_earlier_release_is_stopped`.
