# An absent node made memory maps too large together

- **Found by:** an independent model tester.
- **How it showed:** `InputTooLarge` for two maps of 400 MB, if the only node of 500 MB was paused or restarting as the call began.
- **Cause:** No answer about a file was still taken for a file that is not shared, unless that map alone could not fit.
- **Fix:** The call waits until a node says anything, for as long as a job would, and asks again. It does not wait for the answer itself, since a node's `stat` may hang for good. This replaces the wait beside a lone head.
- **Cost:** `submit` can block while every node is silent. If none is up at all it still takes a copy, since its caller may rewrite the file.
- **Test:** `tests/usercode/test_memory_maps.py::test_maps_that_are_too_large_only_together_wait_for_the_paused_node`
