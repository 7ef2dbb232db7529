# In a watched worker, an ignored signal cut calls short, and a sanitized solver failed

- **Found by:** independent model testers (`watching_interrupts_system_calls`, `sanitized_solver_fails_when_watched`).
- **How it showed:** `writev` and `recv` with `MSG_WAITALL` returned short, and `epoll_wait` failed with `EINTR`. A program built with `-fsanitize=address` failed as it ended.
- **Cause:** The kernel wakes a traced thread even for a signal that it ignores. The first cure knew two calls and three signals. The leak check traces its own process, which has a tracer already.
- **Fix:** After any signal without effect, any call that failed with `EINTR` is made again, and a transfer that waits for all its bytes moves the rest. Such signals are blocked meanwhile, or a stream of them would keep a time limit from passing. Traced workers add `detect_leaks=0` to `LSAN_OPTIONS`.
- **Not done:** To block those signals for good would cover every call, but the tracer would have to hide that from `sigprocmask`, and interrupt every thread when one sets a handler. To block them on the way into each call would stop at every `write`. They are blocked on the way into `splice`, `sendmmsg`, `recvmmsg` and a `recvmsg` with `MSG_WAITALL`, which are rare and cannot be taken up again (`traced_recvmsg_is_cut_short`). A `SIGCONT` can still cut those short, and a call can be short if another thread takes its signal first. ARM is not covered, since it overwrites the first argument.
- **Cost:** A time limit can start again once. Leaks go unreported, and a sanitized program that is started with an environment of its own still fails.
- **Test:** `tests/checkpoints/test_traced_calls.py`
