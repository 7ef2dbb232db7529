# A paused caller overwrote a chunk that its successor had left unchanged
- **Found by:** reasoning about [conditional writes](../paused-and-killed-publishers.md), and confirmed on a mock of S3.
- **How it showed:** The second call stored sevens over sevens and returned. The first then woke, and its ones landed.
- **Cause:** S3's version is a digest of the bytes, so the old condition still held.
- **Fix:** A mark names the digest of its call's result. A call that takes over from one with another result raises if it leaves any chunk's version as it was, and the array stays marked. A rerun after a kill has the same result, and is not refused.
- **Weighed and not built:** To upload each chunk aside and copy it into place would let a successor delete what is on its way. That triples the requests, and obstore's copy takes no version.
- **Cost:** One more read of the staged result, and in such a takeover one more `HEAD` a chunk. After a kill, a changed job that leaves a chunk as it was needs the mark removed first.
- **Open:** A later call that puts the very old bytes back while the first caller is still paused.
- **Not run:** s3fs, and any real service.
- **Tests:** `tests/storage/test_object_stores.py::test_one_that_would_leave_a_chunk_as_it_was_is_refused_since_that_write_would_land`, and the next
