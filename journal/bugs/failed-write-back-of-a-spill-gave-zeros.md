# A failed write-back of a spill put zeros in a result
- **Found by:** an independent model tester, at b040fc4 (`spill_to_failing_disk`).
- **How it showed:** 751,032 numbers of a result were 0, with no error, once the kernel had reclaimed pages that it had failed to write.
- **Cause:** values went to disk through a shared mapping with no sync, which is the only place where Linux reports the fault, and nothing checked them when they came back.
- **Fix:** whatever a node puts on disk (spills, results, sums, pages, pieces, answers, blocks) is synced and hashed before it counts, and read and compared before it is used (`_node/disk.py`).
  A spill that fails keeps its original. Damage fails that job on that node, with an error that names the disk. The caller's file of a generator's records has a checksum for each array.
- **Cost:** a spill waits for the disk, and each use reads the value once more. A worker's protocol has one more message.
  A value is trusted for ten times as long as its check took, and a sector that fails between the check and the use still kills the process that reads it.
- **Test:** `tests/nodes/test_faulty_disks.py`
