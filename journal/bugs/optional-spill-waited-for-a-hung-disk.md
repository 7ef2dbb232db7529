# A job with memory to spare waited for a hung disk
- **Found by:** an independent model tester (`spill_to_a_hung_disk_stops_the_job`).
- **How it showed:** a job of 1.5 GB on a 20 GB node stood at 63 of 64 items until its timeout.
- **Cause:** a spill that only kept the stated peak fell back to memory if the disk refused, but not if it hung.
- **Fix:** such a spill is given up once a value has taken 5 s, and counts as refused. Until its thread is back, further ones are refused at once.
- **Attempts that failed:** none.
- **Cost:** on so slow a disk a job passes the stated peak. The hung thread keeps one partial, which the ledger does not count once the job has freed it.
- **Test:** `tests/nodes/test_faulty_disks.py::test_a_job_with_memory_to_spare_does_without_a_faulty_disk`
