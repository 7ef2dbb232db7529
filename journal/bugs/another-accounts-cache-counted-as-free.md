# Another account's cache counted as free
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A node of 2,000 MB peaked at 2,433.
- **Cause:** The cache went only after a report and its answer, and each of two caches ignored the other.
- **Fix:** Accounts hear of each other's caches. They evict for the sum, and a worker that would grow into one is paused for up to a second.
- **Not done:** Counting it as held would kill a running item whenever a job is admitted to that room.
- **Cost:** Two accounts may both evict where one would have done.
- **Test:** Only the tester's script, which measures real processes.
