# Calls failed under uvloop, after the main thread's end, and in a forked child

- **Found by:** an independent model tester, at b040fc4 (`uvloop_breaks_every_call`, `thread_outlives_main`, `forked_child_hangs`).
- **How it showed:** Every call raised, or the child waited for ever.
- **Cause:** The driver took the program's choice of event loop, used `ThreadPoolExecutor`, which Python shuts down before it joins threads, and kept locks that a fork could inherit as taken.
- **Fix:** It makes a `SelectorEventLoop`, uses the node's own pool of threads, connects the default cluster with no lock, and renews its other locks in a child.
- **Cost:** None known.
- **Test:** `tests/usercode/test_ends_of_calls.py::test_a_call_works_in_the_process_that_it_is_given`
