# Another account's entry was resumed

Found by an independent model tester at 90993cce. In a folder that others could add to, a forged entry made a restart return -1 for 28.

- **Cause.** Ownership was checked only before a class was looked up.
- **Fix.** An index that another account could have written is named and passed over. It has the checksums of all else. `read_checkpoint` takes one only if the folder has no save of the reader's own.
- **Cost.** A colleague's job resumes only from a copy. Nothing resumes on a mount that shows every file as another's or as writable by all.
- **Test.** `test_an_entry_that_another_account_could_have_written_is_not_resumed`.
