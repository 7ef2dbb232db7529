# A saved item's empty folder was not missed

A lead of an independent model tester at 90993cce. A restart ended without the folders that its saved items had left as marks. And a job whose items only made sure of a folder started afresh once that was removed.

- **Cause.** Only files and links were outputs.
- **Fix.** A save lists such folders, if the caller sees them, and a resume makes again those that are gone. A refusal would stop every script that clears its work folders.
- **Cost.** Empty folders that were litter come back too.
- **Still open.** A folder on a node's own disk, or one that the caller has no right to make. To refuse there would stop a requeue for litter.
- **Test.** `test_the_empty_folders_that_saved_items_left_are_made_again`.
