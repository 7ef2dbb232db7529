# Filling a cache moved a seeded item's draws
- **Found by:** an independent model tester.
- **How it showed:** `fn` seeded from its item and called a cached function that draws. Each worker's first item got other numbers, or each worker kept another value, with no error.
- **Cause:** Any draw after the item's seed counted as seeded.
- **Fix:** No seed serves across a fill that moves a generator, so such draws raise `ImpureFunction`, which names the cache. Spared are an entry for the item itself, and a mutable value that is the same under other seeds, if the item draws no more. Putting the state back was rejected: in a loop the first item to fill the cache does get the moved draws, and a worker cannot know which item that is, so one item would silently differ from the loop.
- **Cost:** In a seeded item each fill reads the seeded generators twice. A fill that draws from the item's seed runs 2 to 32 more times. That is a sample: a slow fill that picks one of a few values can pass it. It was later [narrowed](seeded-items-cache-was-refused.md). numba's generators [came later](cache-fill-drew-in-a-kernel.md). Other threads and libraries' caches are not covered.
- **Test:** `tests/answers/test_draws_of_caches.py`
- **Later:** The repeated calls were [removed](../cutting-the-worker.md#cut), and such a fill is refused.
