# OpenCV did not import from the first folder of `PYTHONPATH`
- **Found by:** an independent model tester.
- **How it showed:** Every job that used `cv2` failed with "recursion is detected during loading of cv2". b040fc4 was right.
- **Cause:** A worker's `sys.path[0]` [gave the script's folder](first-folder-of-the-path.md). OpenCV goes by it to choose where to insert its binary's folder, and so put that behind its own package.
- **Fix:** Only the user's code gets the script's folder. A copy of `sys.path` does the same, since OpenCV puts one in its place.
- **Cost:** A library that takes `sys.path[0]` for the script's folder gets the node's first folder, as at b040fc4.
- **Test:** `tests/answers/test_cached_set_ups.py`, "as OpenCV does"
