# An empty marker, or a table that was restored twice, stopped a restart

Found by model testers. Both raised `InputChanged` though nothing had changed.

- **Causes.** An empty file that a repeat had taken over was doubted, though the repeat had signed that very inode last. A table that had had two inodes was taken for one on each node's own disk, whose mtime counts.
- **Fixes.** The first doubt is gone: the test that pauses and kills a repeat at every step finds no damage without it. The mtime counts only if the machines now see different files.
- **Elsewhere.** Every output that replaced an earlier job's on another machine was doubted once its node was lost. Only a signer of the same job can be a repeat.
- **Still open.** A lock file that another task has emptied since, if the item was repeated.
- **Tests.** `test_a_repeat_that_leaves_the_same_empty_marker_costs_no_save` and `test_a_table_that_was_restored_from_a_copy_during_the_call_and_after_it_has_not_grown`.
