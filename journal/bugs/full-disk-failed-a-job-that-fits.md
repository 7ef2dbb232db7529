# A full disk failed a job that fitted in memory
- **Found by:** an independent model tester, at b040fc4 (`full_disk_fails_job_that_fits`, `full_disk_fails_checkpointed_job`).
- **How it showed:** `OutOfMemory: its memory is full` on idle nodes with gigabytes free.
- **Cause:** a node put every answer of the driver on disk, so that the ledger need not count it.
- **Fix:** an answer goes in memory, and in the ledger, up to 1/64 of the node for each job. Beyond that it goes to disk, and if that refuses, in memory beside the room for one task.
  The first try allowed half the node. Since an answer cannot be spilled, that failed a job with a late global of 300 MB and 350 MB of work space on a 1 GB node (`fetched_global_is_counted_twice`).
- **Cost:** an answer in memory stays there until its job ends.
- **Test:** `tests/nodes/test_faulty_disks.py::test_an_answer_needs_no_disk_while_it_fits_in_memory`
