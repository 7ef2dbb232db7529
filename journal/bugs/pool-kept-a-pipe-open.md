# A `Pool` kept a program from finishing its output
- **Found by:** an independent model tester (`pool_keeps_a_pipe_open`).
- **How it showed:** 14 items' lines were gone after a speculation, with no error.
- **Cause:** The loser's forks held the pipe, so `gzip` saw no end. It rested, and was taken to have finished.
- **Fix:** A worker that gives up its task ends the forks that hold the pipe. Otherwise a fed program that a fork still keeps waiting after 15 s counts as cut short.
- **Cost:** That last case is now a `JobError`. It has no test.
- **Test:** `tests/usercode/test_files_left_open.py::test_it_loses_nothing_wherever_it_is_given_up`, `in_a_pool`
