# The tracers of imports took memory that no one counted
- **Found by:** the project's own review.
- **How it showed:** While 16 workers imported scipy, the node had 1,119 MB and counted 1,037. Each tracer has 5 MB of its own.
- **Cause:** A tracer was left out on purpose, since it had made a job fail whose model just fitted.
- **Fix:** Every tracer but one counts as its worker's. An item's last try runs alone, so none is counted then, and the headroom covers it. The same run now counts 1,116 MB of 1,120.
- **Cost:** An item's estimate may be 5 MB too high.
- **Test:** `tests/usercode/test_imports_and_files.py::test_the_tracers_of_imports_count_as_the_nodes_memory`
