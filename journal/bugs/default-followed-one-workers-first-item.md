# A default followed one worker's first item

- **Found by:** the project's own review (`default_on_one_worker`).
- **How it showed:** `os.environ.setdefault("SHOT", str(i))` gave "11" for the loop's "0", on one worker that began with the costliest item.
- **Cause:** First values were compared only between workers, since [taking the variable back](guarded-block-ran-twice.md) lost data.
- **Fix:** Every item hands `setdefault` its own default, so a worker compares those. If they differ, the job is refused, unless the item that set the variable is the one that would in the loop, here or on a worker that left the same value.
- **Not done:** `if "SHOT" not in os.environ:` shows no later item's value. To refuse every computed value that item 0 has not set would refuse `str(n_threads)` on all workers but one, and in every resumed job. To give item 0 a new worker would run the block twice, which is what lost data.
- **Cost:** A resumed job whose default is the time is refused once that has moved on. If all the items that are left have one default, a saved item's other default is not noticed.
- **Test:** `tests/answers/test_writes_are_refused.py::test_the_defaults_of_one_workers_items_are_compared` and `test_a_default_may_change_once_workers_have_agreed_with_item_0`
