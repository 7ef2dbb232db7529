# `fn` had the node's home, name and umask

Found by an independent model tester, at 90993cce.

On a group's cluster, `glob(expanduser("~/survey/*"))` gave 0 for 8 with no error. A second model tester found that files were open to all under the caller's umask of 077.

**Cause.** `expanduser` and `getuser` counted as a library's reads, so nothing was fetched. The umask never travelled.

**Fix.** They travel with each job (`_worker/loading/login`). A library that looks for a hidden folder of its own still gets the node's home, and `XDG_CACHE_HOME` leads there. The cost was not measured.

**Test.** `tests/sharing/test_callers_surroundings.py`.
