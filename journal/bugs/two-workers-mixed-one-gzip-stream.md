# Two workers mixed one gzip stream

Found by an independent model tester, at 90993cce.

With a cached `gzip.open(path, "at")` on two workers, the job succeeded and no row could be read. Each worker's header went out long before its body.

**Cause.** Only zip, tar and wave files were known to take one writer.

**Fix.** After each task a worker tells the caller of every unfinished file that a compressor holds, or that begins as a compressed stream or an archive does. A second worker is refused.
Other unfinished files are spared, since workers may soundly share a SQLite database or a bare descriptor. It costs two questions for each such file, not measured.

**Test.** `test_two_workers_may_not_keep_one_compressed_file_open`.
