# Two libraries' pickles drop what `fn` reads

- **Found by:** a model, from a tester's leads (`tests/known_bugs/values/pickle_drops_what_fn_reads.py`).
- **How it showed:** A slotted attrs class's `cached_property`, filled before a field changed, gave 40 for 8. The codes of polars' categories followed the order in which a worker met them.
- **Cause:** attrs pickles only fields. polars numbers categories for each process.
- **Fix:** None. Both fall under condition B.

**Attempt for attrs.** Filled slots were added to the pickled state. An unchanged item then came back as a copy: `attributes` goes through `object.__getstate__`, which asks for each empty slot and so fills it. Reading the slots directly mended that, and gave the right value. But then an `fn` that only read a captured object's property got `ImpureFunction`, so it was not kept. The check of `fn` would have to be told of each such fill, as it is for `functools`', or it could not tell a fill from a change to the filled value. That was not tried.

**Attempt for polars,** on plain processes with polars 2.2.0. The receiver first made a series of all the sender's categories, in order. A new process then gave the sender's code, 3. One that already held another category gave 4, and a worker may hold one from another job or an import.

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
