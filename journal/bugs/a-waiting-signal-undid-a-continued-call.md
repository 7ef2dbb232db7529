# In a watched worker, an ignored signal after a `SIGCONT` cut a call short

**Found by** a loaded CI run, once: `test_a_sigcont_cuts_short_no_message_that_may_bring_files` got 810 of its 900 bytes.

**Cause.** When a `SIGCONT` cuts a continued call short, the tracer first notes that it has ended, and then hears of the signal and sends the thread back. The note stayed. So the next ignored signal, which had waited behind the call's mask, put the short result back. In that test the sender's `SIGCHLD` is one.

**Fix.** To send a thread back drops the note.

**What failed.** A first guess was that the call ended with `ERESTARTSYS` and another thread took the signal. But every thread gets a notice of a `SIGCONT`. A first test sent it to the process, and passed: if the thread itself takes it, it comes last and hides the bug.

**Cost.** None.

**Test.** `test_nor_does_an_ignored_signal_that_has_waited_for_a_sigcont` in `tests/checkpoints/test_traced_calls.py`. It got 18 bytes without the fix.
