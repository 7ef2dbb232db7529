# A followed loader was fifty times slower

Found by an independent model tester, at 0eac852a. 90993cce was fast.

A cached function that scanned 20,000 SEG-Y headers took 7 to 9 s in each worker and call, where it had taken 0.14 s. Another passed its `timeout`.

**Cause.** The tracer stopped a set-up on its way into and out of every system call, reads and seeks included.

**Fix.** After 1,000 calls of one thread, the tracer makes that process install a seccomp filter (`_tracing/late_filter`). From then on it stops only at calls that change a path. The scan's call takes 0.2 s.

| Option | Verdict |
|---|---|
| Install a filter before every set-up | Not built. It cannot be taken off, so any `functools.cache` would keep its worker from running setuid programs. |
| Stop following after many reads | Not built. To scan the input and then create the output is the usual order. |
| Let a thread of the worker install it late | Not built. Compiled code may hold the GIL, and a program has no such thread. |

**Cost.** Such a process stays traced for good, so it cannot gain rights through a setuid program, and no debugger can attach to it. The code for aarch64 has not been run.

**Test.** `test_a_set_up_is_not_stopped_at_each_of_many_reads` and the next, in `tests/usercode/test_set_ups.py`.
