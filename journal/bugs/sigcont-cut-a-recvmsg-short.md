# In a watched worker, a `SIGCONT` cut a `recvmsg` short

**Found by** the project's own review of [an earlier fix](tracing-cut-calls-short.md).

**How it showed.** A `recvmsg` with `MSG_WAITALL` and room for ancillary data gave fewer than its 10 bytes.

**Cause.** No mask holds back a tracer's notice of a `SIGCONT`. The call could not be taken up again, since the kernel had overwritten the size of that room.

**Fix.** The tracer keeps the header from the call's entry. It makes the call again with that room and the rest of the buffers, and puts the program's table of buffers back.

**Still open.** A call that has already had ancillary data, such as a timestamp; `recvmmsg`, `sendmmsg` and `splice`; and processors other than x86-64.

**Cost.** One more read of the worker's memory for each such call.

**Test.** `test_a_sigcont_cuts_short_no_message_that_may_bring_files` in `tests/checkpoints/test_traced_calls.py`.
