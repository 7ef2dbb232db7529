# Threads read and held the caller's memory after its call had ended

- **Found by:** an independent model tester, at b040fc4 (`caller_crashes_after_timeout`, `inputs_held_after_return`).
- **How it showed:** Closing a block of shared memory after `JobTimeout` gave SIGSEGV. After a success, closing a map raised `BufferError`.
- **Cause:** The call returned when its future was set. Transfers were broken off later, and nobody waited for them or dropped their views.
- **Fix:** Threads that hash, encode or send the inputs register as readers. A call ends only when the loop has freed the job and the readers have left, and then drops its references.
- **Cost:** One more exchange with the loop's thread in each blocking call.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_no_thread_reads_the_inputs_after_a_timeout`, `test_inputs_can_be_closed_and_resized_after_a_call`
