# Unseeded draws under numba went unnoticed

- **Found by:** an independent model tester (`draws_in_numba_go_unnoticed`).
- **How it showed:** Another sum in each run, with no error.
- **Cause:** Compiled code has generators of its own, and seeds them without calling Python.
- **Fix:** Both are watched as the others are. The C function through which kernels seed is replaced in a worker.
- **Attempts that failed:** None.
- **Cost:** A seed in a kernel calls Python, which takes some microseconds. Draws in other threads, as in a parallel loop, are not seen. [Both have since been mended](draws-in-numbas-threads.md).
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_write_is_refused_with_its_remedy`
