# A verdict's wait had no name

**Found by.** A model's review of 90993cce.

**How it showed.** A job that waited for another node to try a failed item said nothing in its progress or its `JobTimeout`, and the simulator noticed only waits that never ended.

**Cause.** Such a wait was a bare `return False`.

**Fix.** The census notes it, and the job names it. The simulator fails any job that has had no task, transfer or named wait for longer than the longest lease. That bounds idleness, and does not list each lease.

**Test.** `test_a_verdict_names_its_wait_and_the_simulator_sees_one_that_does_not`.

**Cost.** None.
