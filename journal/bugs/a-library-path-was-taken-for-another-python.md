# A library path was taken for another Python

Found by an independent model tester, at 9a075dc2.

The [first fix](the-callers-library-path-was-ignored.md) made the library path a part of the installation. So a caller with one lost the node's `PYTHONPATH` and `CONDA_PREFIX`, and its `PATH` was reordered, even with no cluster.
With equal paths, the node was not asked, and kept a zygote from before a folder was made. An empty entry and a closed folder were dropped, and so was the whole path if Python did not start with it. Most gave 28 for 56.

**Fix.** A caller with a library path always asks. The node first chooses the Python, and then the path. It keeps its own zygote only if that searches the same folders first, and sits out if it cannot start one that does.
To keep a closed folder on the path is not enough, since glibc never tries again an absolute folder that it has failed to enter. It does retry a relative one, so the folder is spelt so, and the tracer sees the refusal.

**Still open.** A relative entry is fixed at the caller's first call, so a program that `fn` starts in another folder may get another build.

**Cost.** A round trip before such a caller's first job.

**Test.** `tests/sharing/test_callers_surroundings.py`.
