# A set-up that only removed files wiped an earlier call's output

Found by the developers, by reading. A cached function unlinked the table in each call, where a loop does so once. Nothing raised.

**Cause.** Only paths that a set-up left in place were followed, and a removal was judged by the age of the current call.

**Fix.** A removed path is followed too, so the next call is stopped before it removes it. A set-up that first found nothing to remove names no path. If it has no arguments, its removals are judged from the call that first ran it. That fails the job, but only after the removal.

**Test.** `test_a_set_up_that_only_removes_spares_an_earlier_calls_output` and the next, in `tests/usercode/test_set_ups.py`.

**Cost.** A new cached function of the same name is taken for the old one.
