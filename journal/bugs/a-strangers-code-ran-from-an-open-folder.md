# A stranger's code ran from a folder that is open to all

Found by an independent model tester, at 9a075dc2.

The caller had "." on its `LD_LIBRARY_PATH` and worked in `/scratch`. Workers loaded a stranger's `libz.so.1` from the node's own `/scratch`. And a stranger made a missing folder of the `PATH` during a job: 0 for 36.
Where the test of owners did take a folder off the `PATH`, the next `solver` ran, with no error: 28 for 56. It even took off the node's own.

**Cause.** The test asked only who owns a path now, and had a weaker form for variables. "Counts as missing" is no safe default in a search path.

**Fix.** One test, `danger_at`, serves all search paths. It also fails a folder that anyone may write to or make, unless the caller sees the very same one.
If the caller has code in a folder that is on the node and fails, the node sits out. The entries that the node was started with are spared.
A failed entry is replaced and not removed, since an empty `PATH` means the working folder.

**Cost.** A node's own copy of a folder of mode 777 is no longer searched. Nor is a folder that the job itself makes later, in a node's own `/tmp`.

**Test.** `tests/sharing/test_strangers.py`.
