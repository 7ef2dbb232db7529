# A later call drew on a figure that an earlier call had left open

**Found by** an independent model tester, while the first fixes were being made.

**How it showed.** A picture had an old curve, although the script had closed all figures.

**Cause.** A worker's pyplot figures outlived their job.

**Fix.** They are closed before another job's code runs.

**Cost.** None.

**Test.** `tests/answers/test_edits_and_libraries.py`.
