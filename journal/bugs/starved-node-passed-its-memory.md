# A starved node passed its `--memory` by 2%
- **Found by:** the project's own review, in a run of the suite at a load of over 60 on 32 cores.
- **How it showed:** `test_a_partial_that_cannot_fit_fails_by_name_within_the_limit[5000000000]` saw a peak of 1,020 MB for 1,000. With ten copies on eight busy cores, 4 of 96 peaks were over the limit, the highest at 1,025 MB. The median was 935.
- **Cause:** Not traced. A node measures its workers, and one that fills an array grows by some megabytes for each millisecond in which the node has no core. [The manual](../../docs/memory.md) states that limit.
- **Fix:** None, and the test is unchanged, so it can fail on a busy machine. `RLIMIT_DATA` would refuse arrays of zeros that take no memory. A timer in the worker would send signals into users' code.
- **Cost:** None.
- **Test:** That one, in `tests/memory/test_node_memory.py`.
