# `verify=` erased what other threads had done

**Found by** an independent model tester, at 90993cce.

**How it showed.** Callbacks filed 12 jobs' results in a dict that `fn` could reach, and it ended with one. Threads that drew from `np.random` got 38 different batches among 60.

**Cause.** The items were mapped in the live process, and then every container in reach and the global generators were put back. That cannot tell `fn`'s changes from another thread's.

**First fix,** since [replaced](verify-hung-in-its-fork.md). The items are mapped in a fork, and nothing is put back. The fork gets descriptors of its own, so it moves no file's place and writes no buffer twice. An item for which the fork gives no value, because it raised, died or waited 2 s for a thread that a fork lacks, is mapped in the caller as a loop would map it. That also raises its own exception.

**Not taken.** A fork alone, since CUDA and the pools of JAX and polars do not survive one. A deep copy in the caller's process, since it would share modules and classes.

**Cost.** One fork for each call with `verify=`, and 2 s more where `fn` needs the caller's threads. Not measured otherwise.

**Test.** `tests/usercode/test_verify_leaves_the_caller.py`.
