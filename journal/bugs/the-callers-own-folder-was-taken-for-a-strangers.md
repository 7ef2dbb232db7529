# The caller's own folder was taken for a stranger's

Found by an independent model tester, at 9a075dc2.

A caller in a container had no name for its uid, and the node had one. Its folders on a shared disk counted as missing: 28 for 56.

**Cause.** Accounts were compared only by name, wherever the node had one.

**Fix.** The caller also sends the disk, inode and uid of each step of its paths. An account that owns the very same file is trusted.
To trust the bare number would let in whoever has uid 1000 on the node.

**Cost.** Longer lists of owners. Callers on two machines, each with its own copy of an environment, no longer share a zygote.

**Test.** `test_a_number_that_only_the_node_has_a_name_for_counts_on_a_shared_disk`.
