# Unseeded draws in numba's other threads went unnoticed, and seeds took the GIL

- **Found by:** an independent model tester (`draws_in_numbas_threads_go_unnoticed`, `seeds_in_a_parallel_kernel_take_the_gil`).
- **How it showed:** Another sum in each run, with no error. A parallel kernel that seeds each sample was several times slower.
- **Cause:** Each thread has its own generators, and only the main thread's were read. Each seed was noted through a Python callback.
- **Fix:** A few lines of LLVM code take the place of numba's functions that find, seed and shuffle a state. Each state holds the number of the item that seeded it. A list of the threads' states was rejected, since a state goes with its thread.
- **Cost:** Some milliseconds when a worker imports numba. It relies on the layout of numba's `rnd_state_t`.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_write_is_refused_with_its_remedy` ("draw under numba in another thread"). The time has no test: the script took 1.0 s for the loop's 1.1 s.
