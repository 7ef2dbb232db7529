# A spill that only kept the peak down failed a job with memory to spare
- **Found by:** the project's own review. The fix in `partials_that_wait_pass_the_peak.md` caused it.
- **How it showed:** On a 20 GB node with 400 MB of disk, partials that waited for slow items filled the disk, and `fn` could not write a file of 30 MB. A disk that could not read back a fresh copy made the node sit the job out, although the original was still in memory.
- **Cause:** Such a spill went on until the disk refused, and only a refusal counted as harmless.
- **Fix:** It leaves as much free as it has taken (`Storage.has_disk_to_spare`). Any fault of the disk before the original is dropped counts as a refusal.
- **Cost:** On a small disk a job passes its stated peak sooner, within `--memory`.
- **A second fix:** An `fn` that needed over half of the free disk still failed. Now an item whose error has the system's words for a full disk or quota makes the node bring such partials back, and runs again uncounted (`_core/node/lent_disk`).
  That had been rejected, since a worker may be reading the copy. So only those that no task reads come back, by the path of a spill, which keeps tasks off them meanwhile.
  A smaller share of the disk would only have moved the limit, and without these spills the peak is passed, or the maps wait for the slow items.
- **A third fix:** A child program's exit status does not name the disk, so any error now brings the partials back. A job with a bad item then keeps them in memory.
- **Not mended:** Set-aside inputs, a tenth of the free disk, make way only for the system's words. A disk that goes bad after it has taken a partial still costs the node that job.
- **Test:** `tests/nodes/test_faulty_disks.py`: the two that begin `test_a_job_with_memory_to_spare`, and the one that ends `gets_it_back`. Also `tests/core/test_lent_disk.py`.
