# A full node of 1,000 MB took up to 1,061
- **Found by:** the soak's `within_memory_by_kernel`. We then logged each node's count beside the kernel's, for each process and file, in 7 minutes of seed 7009113.
- **Cause:** The ledger allowed a fixed 101 MB for the node and its zygote, and 17 MB for the pages that each worker copies. It measured neither. On the node that was never restarted:

  | | Allowed or counted | By the kernel |
  |---|---|---|
  | The node's process | 101 MB with the zygote | 36 MB at first, 60 MB after 3 minutes, and up to 86 MB in rounds |
  | The zygote | | 38 MB |
  | 17 workers and their tracers | 535 MB | About 590 MB, without their share of the zygote. A write to an inherited page changes no counter, and old workers have written to more. |

  That is up to 178 MB beside the 859 MB for jobs. Connections held 14 MB of the node's, since a pooled one dropped its buffers only after a broadcast.
- **Wrong guesses:** Blocks, partials and pooled pages agreed with the kernel, but for a moment. Garbage in cycles was 1 MB.
- **Fix:** The node measures its own process at each tick. If its workers' inherited pages could exceed the headroom, a thread also reads the PSS of the zygote and the idle workers, in 2% of the time at most. An excess beyond 1% of the memory, after `malloc_trim`, is not free: it evicts, ends idle workers and delays tasks, but stops none. Every pooled connection drops its large buffers.
- **Not chosen:** Larger constants would refuse jobs that fit today, and go stale as these did.
- **Test:** `tests/memory/test_overhead.py`, and `tests/wire/test_pool.py::test_an_idle_channel_keeps_no_buffers`
- **Measured:** Six of the soak's callers used one node of 700 MB for 7 minutes, on two cores and with no fault. Before, 48 of 552 samples passed the limit, with up to 728 MB. After, none of 522 did, with up to 695. The 30-minute soaks were not run again.
