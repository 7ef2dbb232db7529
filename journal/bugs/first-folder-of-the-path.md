# `sys.path[0]` was not the script's folder in `fn`
- **Found by:** an independent model tester.
- **How it showed:** `os.path.exists(os.path.join(sys.path[0], name))` was false in a worker: 8 for 800, with no error.
- **Cause:** The caller's folders were put after the node's own.
- **Fix:** The caller's first folder goes first. As before, a module there is found only if the caller has it.
- **Cost:** A worker's imports look at that folder first. The other entries still follow the node's.
- **Test:** `tests/answers/test_libraries_look_ups.py`, "first folder of the search path"
