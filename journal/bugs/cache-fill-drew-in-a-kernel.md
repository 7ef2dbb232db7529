# A cached value was drawn in a kernel from an item's seed

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** Each worker kept another value, with no error.
- **Cause:** numba's generators are watched by compiled code, which knew nothing of fills.
- **Fix:** A fill takes the item's number off its thread's states, so no seed serves into or out of it, unless the entry is the item's own or the fill runs inside a cache with no arguments. A state that the fill leaves alone keeps the item's seed.
- **Cost:** A fill that draws from the item's seed is refused even if it keeps nothing of its draws, or its key is derived from the item. The first version [altered draws that nothing refused](fill-altered-a-kernels-draws.md).
- **Test:** `tests/answers/test_draws_of_caches.py`, the rows with a kernel.
