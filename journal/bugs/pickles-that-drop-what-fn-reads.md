# Two libraries' pickles drop what `fn` reads (open)

- **Found by:** a model, from a tester's leads (`tests/known_bugs/values/pickle_drops_what_fn_reads.py`).
- **How it showed:** A slotted attrs class's `cached_property`, filled before a field changed, gave 40 for 8. The codes of polars' categories followed the order in which a worker met them.
- **Cause:** attrs pickles only fields. polars numbers categories for each process.
- **Fix:** None, and none was tried. Both fall under condition B.

polars' codes belong to the worker's process, which other jobs have used. To send attrs' slot, the check of `fn` would first have to know it as a cached property, or filling it would count as a write.
