# A model that was loaded once was read for every item

- **Found by:** an independent model tester.
- **How it showed:** About 2 minutes for 0.8 s, with 80 MB and 20,000 items.
- **Cause:** [An earlier fix](late-overwrite-of-a-large-array.md) counted a `np.copyto` that runs before the first item.
- **Fix:** Only a generator's calls count, from its first `yield` or a `for` around one.
- **Cost:** A call in a plain function, or above the first `yield` in a `while`, is again part of `iterator_undoes_a_late_change`.
- **Test:** `tests/answers/test_drawing.py::test_an_array_that_is_filled_before_the_first_item_is_not_read_for_each`
