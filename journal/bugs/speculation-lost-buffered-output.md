# Speculation, or a paused node, failed a job that kept a gzip file open
- **Found by:** an independent model tester (`speculation_or_a_pause_fails_the_job`).
- **How it showed:** `JobError` for a lost worker, although none had failed.
- **Cause:** The node killed a worker whose task was no longer wanted. The caller took a silent node's last word for a loss.
- **Fix:** Such a worker gets a signal, on which it closes its files, unless it is in the middle of a write to one. To let it finish its item would not do for one that has stalled. A loss needs the word of the node, or proof that the node has gone. Mapping the items again is not possible, since their values have been merged.
- **Cost:** Python runs the handler only when compiled code returns, so the call waits for that. The worker is still killed if it is idle there for 30 s, 30 s after a cancel, a failure or a drain, and at once for memory. The call waits until a node has been silent for 30 s. A machine that has died without a word then costs its buffers, with only a warning.
- **Test:** `tests/usercode/test_files_left_open.py::test_the_loser_of_a_speculation_closes_its_files` and the next
