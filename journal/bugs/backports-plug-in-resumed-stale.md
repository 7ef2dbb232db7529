# A plug-in that `importlib_metadata` finds resumed stale values
- **Found by:** the project's own reading, and then a run: 48 for 64.
- **Cause:** The watch for reads of `entry_points.txt` passes over treefold's own `open`, by the name of its module. That module had been moved, so every such read passed for treefold's own. No test used the backport.
- **Fix:** The name is right. A search of the source found no other stale one.
- **Cost:** A job that uses the backport or `pkg_resources` starts afresh after any new package.
- **Test:** `tests/checkpoints/test_evidence.py`, `test_a_new_package_counts_if_the_job_could_have_found_it`
