# In a watched worker, an ignored signal cut calls short, and a sanitized solver failed

- **Found by:** independent model testers (`watching_interrupts_system_calls`, `sanitized_solver_fails_when_watched`).
- **How it showed:** `writev` and `recv` with `MSG_WAITALL` returned short, and `epoll_wait` failed with `EINTR`. A program built with `-fsanitize=address` failed as it ended.
- **Cause:** The kernel wakes a traced thread even for a signal that it ignores. The first cure knew two calls and three signals. The leak check traces its own process, which has a tracer already.
- **Fix:** After any signal without effect, any call that failed with `EINTR` is made again, and a transfer that waits for all its bytes moves the rest. Such signals are blocked meanwhile, or a stream of them would keep a time limit from passing. Traced workers add `detect_leaks=0` to `LSAN_OPTIONS`.
- **Not done:** To block those signals for good would cover every call, but the tracer would have to hide that from `sigprocmask`, and interrupt every thread when one sets a handler. To block them on the way into each call would stop at every `write`. They are blocked on the way into `splice`, `sendmmsg`, `recvmmsg` and a `recvmsg` with `MSG_WAITALL`, which are rare and cannot be taken up again (`traced_recvmsg_is_cut_short`). A `SIGCONT` can still cut those short, and a call can be short if another thread takes its signal first. ARM is not covered, since it overwrites the first argument.
- **Cost:** A time limit can start again once. Leaks go unreported, and a sanitized program that is started with an environment of its own still fails.
- **Test:** `tests/checkpoints/test_traced_calls.py`

## Without a filter

A worker that is traced for its lease has no filter, so nothing shielded those four calls. Each was run ten times beside a process that sent `SIGCHLD` every 10 ms, on an overloaded machine. The table counts the runs that gave the loop's result.

| Option | `splice` | `sendmmsg` | `recvmmsg` | `recvmsg` with room for ancillary data | What it broke |
|---|---|---|---|---|---|
| Before | 0 | 0 | 0 | 0 | |
| Block the signals for good | 10 | 10 | 10 | 10 | A handler of `SIGCHLD` that the item then set never ran, and `sigprocmask` showed the mask. One of its two trials also hung, for a reason that was not found. |
| Stop at every call, and shield those four | 9 | 10 | 10 | 10 | `getppid` took 490 µs against 0.3. |
| **Go on with the call afterwards** | 10 | 10 | 10 | 0 | Chosen. `getppid` took 0.4 µs. |

The first cure would work if the tracer saw `sigaction` and `sigprocmask`. That takes a filter, which takes setuid rights away for good.

The guess that those calls cannot be taken up again was wrong for three. `splice` goes on with `SPLICE_F_NONBLOCK`, so it moves what its pipe holds and waits for no more. `sendmmsg` first finishes a message that was sent in part.
`recvmmsg` leaves the interruption on its socket as an error, so it is made twice.

**Still a known bug.** The kernel overwrites the room that a `recvmsg` had for ancillary data, and a guess could drop descriptors or overrun the buffer. Other calls that return a part, a signal that another thread takes first, and ARM are not covered either.
A hardware breakpoint on the C library's `recvmsg` could read the header in time, and was not built. The test is `tests/faults/test_leased_calls.py`.
