# A stranger could own Devito's cache

A lead of an independent model tester at 90993cce.

An account without the key made `/tmp/devito-jitcache-uidN` first, and workers took it for their folder of compiled kernels.

**Cause.** treefold points Devito from a worker's private `$TMPDIR` to the node's, and Devito accepts any folder under that name.

**Fix.** The worker makes both of Devito's folders with mode 700, and puts them to the test of owners. If one fails, it keeps to its own `$TMPDIR`.

**Cost.** Each worker of such a node compiles for itself.

**Test.** `test_devito_loads_no_kernel_from_a_cache_folder_that_a_stranger_made_first`.
