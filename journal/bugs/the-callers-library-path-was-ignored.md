# The caller's library path was ignored

Found by an independent model tester, at 90993cce.

A job gave 28 for 56 from the wrong build of `libsolver.so`, in two ways. A caller with the node's own Python got the node's workers, whatever its `LD_LIBRARY_PATH`.
And a folder that was missing at the first trial of a caller's own Python stayed off its path for good.

**Fix.** The node's workers serve a caller only if the node's path begins with the caller's. Otherwise it gets a zygote of its own, also in the node's Python.
The folders are worked out at each call, and a change starts a new trial and a new zygote, since glibc never looks again at a folder that it found missing.

**Cost.** Such a caller's first call starts a Python on each node, which the manual puts at a second and 30 MB. Not measured again.

**Test.** `tests/sharing/test_callers_surroundings.py`.
