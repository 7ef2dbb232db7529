# An unseeded draw from `cupy.random` went unnoticed

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** Each worker drew from its own generator, with no error.
- **Cause:** cuRAND does not tell a generator's state, which is what the check compares.
- **Fix:** A worker counts CuPy's requests for the device's generator, which each draw makes. Nothing can put that state back, so a repeated cached call that draws ends the item's seed.
- **Cost:** `get_random_state().seed(item)` does not count as seeding, and draws from that object itself are not seen.
- **Test:** `tests/usercode/test_gpu_arrays.py::test_so_is_one_from_cupy`. Without a GPU it uses a stand-in with the structure of CuPy's `random/_generator.py`.
