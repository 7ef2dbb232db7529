# A starved node passed its `--memory` by 2%
- **Found by:** the project's own review, in a run of the suite at a load of over 60 on 32 cores.
- **How it showed:** `test_a_partial_that_cannot_fit_fails_by_name_within_the_limit[5000000000]` saw a peak of 1,020 MB for 1,000. With ten copies on eight busy cores, 4 of 96 peaks were over the limit, the highest at 1,025 MB. The median was 935.
- **Cause:** A node measures its workers, and one that fills an array grows by some megabytes for each millisecond in which the node has no core. [A trace](../steady-engine-tests.md#items-that-outgrow-a-node) showed peaks of up to 1,756 MB.
- **Fix:** None. Of the kernel's limits, only a cgroup counts the pages that are touched. One for the workers was not tried, for want of a delegated cgroup to test it in. `RLIMIT_DATA` would refuse arrays of zeros that take no memory. A timer in the worker would send signals into users' code.
- **Cost:** None.
- **Test:** That one and three others had been changed to let their items wait for the node. Each now also runs at full speed, as it did at first, and is then an expected failure.
