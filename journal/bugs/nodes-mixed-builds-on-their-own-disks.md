# Nodes mixed builds of a library that each had on its own disk

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** 80 for 64. A compiled module found the user's library by an absolute path, and one node had an older build there.

**Cause.** Builds were compared for each path and disk, so two disks never met, and neither met the caller's.

**Fix.** One path has one build in a call: the caller's if it has loaded one, and else the first worker's. A node with another sits out.

**Cost.** Nodes that each compile a library of their own at one path, as with `-march=native`, no longer share a job.

**Test.** `tests/usercode/test_rebuilt_libraries.py`.
