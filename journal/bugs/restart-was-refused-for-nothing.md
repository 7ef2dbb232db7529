# A full disk, or a kill just before a call returned, stopped a restart

Found by an independent model tester at 90993cce. A call that began on a full disk raised `OSError`, even if it was wholly saved. A script that was killed while it wrote to `out=` was refused, since its log had "grown since the saved call ended".

- **Causes.** A call needed a new entry before anything else. A saved total was taken for a call that had returned.
- **Fixes.** No room at the start is a failed save. A `returned` file says that the caller has had the result.
- **Cost.** One more sync as a call ends.
- **Tests.** `test_a_call_that_begins_on_a_full_disk_resumes_or_goes_on` and `test_so_is_one_that_had_saved_its_result_but_never_returned`.
