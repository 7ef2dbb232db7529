# Nodes used different builds of what a child Python imported

- **Found by:** the project's own review of an open bug (`childs_build_is_not_compared`).
- **How it showed:** One answer mixed the values of two builds.
- **Cause:** Only the worker's own imports were seen.
- **Fix:** When `subprocess` starts the worker's own Python with the same `PYTHONPATH`, the module after `-m` and the top-level imports of the script or `-c` text are compared as the worker's own are.
- **Still open:** Imports in a block or in another module, a shell, a fork, another Python. The script now imports in a function.
- **Cost:** A node that differs in such a package sits out. The script is parsed once for each task that runs it. A worker that has started a program has an audit hook, which made `deepcopy` about 18% slower in one run. The first version gave it to every worker.
- **Test:** `tests/usercode/test_upgrades.py::test_what_only_a_child_python_imports_has_one_build`
