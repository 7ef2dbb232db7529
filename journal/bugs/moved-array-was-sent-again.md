# An equal array at another address was sent again
- **Found by:** an independent model tester (`equal_array_is_sent_again`). Keeping an array's alignment caused it.
- **How it showed:** a second call with a copy of the model sent all of it.
- **Cause:** zeros come before an array that is not aligned, so all its blocks have other digests.
- **Fix:** a node that has a buffer of almost the same size, at the same place in a recent job, shifts those bytes and keeps them if the digest is right (`_node/shifted`).
- **Attempts that failed:** taking the offset out of the digests. Workers map blocks by whole pages, so two alignments need two copies on the node, and so two names.
- **Cost:** a copy on the node, and two blocks' copies in vain if the array is another one. Arrays under 256 KiB share a buffer, and are still sent again.
- **Test:** `tests/test_wire_bytes.py::test_an_equal_model_at_another_address_is_not_sent_again`
