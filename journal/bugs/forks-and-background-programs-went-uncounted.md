# A node reached 2.5 times its memory through forks and background programs
- **Found by:** an independent model tester, at b040fc4 (`forked_children_exceed_memory`, `background_program_exceeds_memory`).
- **How it showed:** 2,507 MB on a 1,000 MB node, reported as 669, and 1,286 MB on a 600 MB node, reported as 51.
- **Cause:** a fork counted as its size less its parent's, which a copy on write does not change. A program whose parent had ended was the zygote's child, where nothing looked.
- **Fix:** a fork counts at least its private dirty pages. The zygote's adopted children count for the worker whose mark they bear.
  That charged a fork for the dirty cache of a file that it had mapped, and failed a job that fits (`forks_memory_map_is_charged_to_the_node`). It now counts no more than its anonymous pages.
- **Cost:** walking forks' pages takes up to 2% of the node's time for each, and so their figure may be late.
- **Test:** `tests/memory/test_descendants.py`
