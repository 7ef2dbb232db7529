# A cache's variable hid a wiping set-up

Found by an independent model tester, at 0eac852a.

With `XDG_CACHE_HOME` set to a folder above the output, a cached header wiped 18 of 32 rows, with no error.

**Cause.** Everything under such a variable's folder was taken for a library's cache.

**Fix.** There only what processes do to share a cache is spared: renames, tries to remove a folder that is in use, and JAX's `-atime` files. To spare nothing would refuse two workers that compile one kernel.

That still hid a set-up that renamed a header over the output, and all of `~/.cache`. Now a set-up's renames of files count everywhere. What is spared instead is an *item's* rename in a cache: libraries replace their entries whole, while an output is opened for writing.

**Cost.** A worker whose set-up fills such a cache has its later writes watched.

**Test.** `test_outputs_are_kept_in_a_folder_that_has_libraries_caches_too`.
