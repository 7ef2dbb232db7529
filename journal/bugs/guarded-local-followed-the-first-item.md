# A variable set under an `if` followed one worker's first item

- **Found by:** the project's own review of an open bug (`guarded_default_on_one_worker`).
- **How it showed:** `if "SHOT" not in os.environ: os.environ["SHOT"] = str(i)` gave "11" for the loop's "0".
- **Cause:** Later items skip the block, so nothing showed what they would have set.
- **Fix:** If the block begins by storing a local variable, or `str` of one, the worker reads that variable at each item's test, and treats it as [the default of a `setdefault`](default-followed-one-workers-first-item.md).
- **Still open:** Any other expression. The script now has `str(i + 1)`.
- **Cost:** That of `setdefault`.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_default_that_an_if_stores_is_compared_too`
