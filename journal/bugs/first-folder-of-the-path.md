# `sys.path[0]` was not the script's folder in `fn`
- **Found by:** an independent model tester.
- **How it showed:** `os.path.exists(os.path.join(sys.path[0], name))` was false in a worker: 8 for 800, with no error.
- **Cause:** The caller's folders are put after the node's own.
- **Fix:** A worker's `sys.path` gives the caller's first folder for the index 0. Imports loop over it, and so keep their order.
- **Attempts:** With that folder really first, a caller's `pip install --target` folder hid a node's own build, and three tests failed.
- **Cost:** Other indexes, and a loop, still give the worker's order.
- **Found later:** [OpenCV did not import](opencv-found-itself-again.md), so a library now gets the real first folder.
- **Test:** `tests/answers/test_libraries_look_ups.py`, "first folder of the search path"
