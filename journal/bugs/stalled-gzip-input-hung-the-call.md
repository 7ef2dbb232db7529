# A loser that had stalled in a gzip input hung the call
- **Found by:** an independent model tester (`stalled_gzip_input_hangs_the_call`).
- **How it showed:** The call waited for its timeout, and 14 lines were lost.
- **Cause:** A read was taken for a write. The tries to close, one each millisecond, were taken for work, so the worker was never idle.
- **Fix:** A reader's frames do not count. The tries slow down to one in 2 s.
- **Cost:** A worker that leaves a long write may take 2 s to notice.
- **Test:** `tests/usercode/test_files_left_open.py::test_it_loses_nothing_wherever_it_is_given_up`, `in_a_read`
