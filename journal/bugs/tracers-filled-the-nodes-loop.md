# Under a checkpoint, a node of 32 workers did little but measure their tracers

**Found by** a profile of a local node, while a job with `checkpoint=` took 184 s for 34 s of work.

**How it showed.** On 300 nodes the mean worker spent 35 s of the main job between tasks. The node's loop was reading `smaps_rollup` in 87% of the samples.

**Cause.** Each fork that has lost its parent may have 4% of the loop for walks of its pages. Steady tracers shared one such allowance, but were known by having no mark, and a checkpoint's tracer has its worker's.

**Fix.** No tracer is walked. One that is a new Python shares nothing, so its counters are exact. One that is a fork bears a name, and is counted as a worker is: its growth, and 8 MiB for the pages that it copies (7.8 MB measured).

**Cost.** A tracer that copied more than that would be charged too little. Its growth is now seen at once, where it took seconds.

**Test.** `tests/memory/test_footprint.py`: `test_a_tracers_growth_is_seen_without_a_walk_of_its_pages` and the next.
