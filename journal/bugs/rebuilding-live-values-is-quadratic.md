# Building live values again took quadratic time
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** After one worker's loss, 6,000 values took 131 s, for a first build of 17.
- **Cause:** Each task compared the files of the first build's whole task. And it had one item, since all were taken to cost as much as the first, which had loaded the job. The guess from reading, that tasks overran and were cut, was wrong.
- **Fix:** A worker compares those files once, and later asks only about paths that it has touched. A task's length goes by the quickest build that the node has seen in this job.
- **Cost:** A file that the first build read, and that the second never touches, may change unnoticed during that job.
- **Test:** `tests/test_large_jobs.py`: live values that are built again
