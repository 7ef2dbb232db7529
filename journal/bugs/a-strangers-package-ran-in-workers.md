# A stranger's package ran in workers

Found by an independent model tester, at 90993cce.

The caller had a library in `/scratch/ana/libs`, on a disk that each machine has for itself. On a node, an account with no key made that path, with a forged `RECORD`. Its code ran as the node's account, and the job gave 0 for 56.

**Cause.** Only the caller's Python and its start-up variables passed the test of owners. `sys.path`, the folders of `.pth` files, a module's own folder, the working folder, `PATH` and captured C libraries did not. A C library was even loaded before its digest was compared.

**Fix.** The test is in `_system/accounts`, and all of those use it. A worker asks the caller for a path's owners only when it meets an account that it does not know, so a cluster of one account asks nothing.
A missing folder that anyone could make stays off the search path, since a child of `multiprocessing` searches that later without our finder.

**Not covered.** A path that `fn` spells out, a compiled module's absolute `RUNPATH`, and what a child program finds in a folder that is itself open to all, such as `/tmp`.

**Cost.** A few `lstat` calls for each folder and job, not measured. A copy of the working folder that a third account owns now counts as missing.

**Test.** `tests/sharing/test_strangers.py`.
