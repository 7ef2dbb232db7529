# One call mixed two builds of a shared library
- **Found by:** an independent model tester.
- **How it showed:** `fn` loaded a library by ctypes or cffi, and that was built again during the call or since the last. The result was `{1, 2}`, with no error.
- **Cause:** A process keeps what it has loaded, and a new worker loads today's file. Only libraries that the caller sent were compared.
- **Fix:** A worker finds the user's libraries in its memory maps, however they were loaded. An idle worker whose library is now another build is replaced. Within a call, one path on one disk must give one build, or the node sits out. So it does if the caller has an outdated build. A repair goes by its values' digests instead.
- **Weighed, not built:** The linker's build id. It varies with the source's folder, so it would refuse workers that each compile the same text to one path.
- **Left then:** Libraries in Python's or the system's folders, [mended later](systems-library-was-mixed.md).
- **Cost:** Each task reads `/proc/self/status`. A job whose workers have such a library asks the caller once per node.
- **Test:** `tests/usercode/test_rebuilt_libraries.py`

**A tester of the fix** found that it refused workers which race to fill a compile cache, since `assert` puts the scratch folder into each build. For a while, builds that were younger than the call were spared, which let real differences through. Now only the folders of source files are left out of the digest. See [the lease](../leases.md#builds).
