# Filling a cache altered a seeded kernel's draws

- **Found by:** an independent model tester (`kernels_draws_are_altered_by_a_fill`).
- **How it showed:** With `scratch=True`, a kernel that the item had seeded got other numbers than the loop's, with no error. A fill that drew nothing also spoilt a kernel in another thread, which without `scratch=True` was refused.
- **Cause:** [An earlier fix](cache-fill-drew-in-a-kernel.md) gave a fill an item number of its own. That number is one for all threads, and a draw under it uses up the state, even where nothing refuses the draw.
- **Fix:** A fill sets aside only its own thread's seeds, and only in a job whose draws are checked.
- **Cost:** A fill that hands its draw to a thread which the item has seeded is no longer noticed. That is a case of `cache_fill_draws_in_a_thread`.
- **Test:** `tests/answers/test_draws_of_caches.py`, "a kernel's draws in scratch" and the row after it.
