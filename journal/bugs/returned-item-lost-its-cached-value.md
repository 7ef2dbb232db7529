# A returned item lost what `fn` had cached in it

- **Found by:** an independent model tester, at ad4b9056. 90993cce was right.
- **How it showed:** `fn` called `demean(shot.traces)` on a `cached_property` and returned the shot, whose traces then summed to 6 for 0. A value that `fn` had only read was worked out again with the next model: 2 for 1.
- **Cause:** [An earlier fix](object-that-was-only-read-came-back-as-a-copy.md) gave the caller its own object, without the newly filled field.
- **Fix:** That is undone for the program's classes. A library's object is still itself if all that it gained is immutable, as after pandas looks up a date.
- **Cost:** Other such objects are copies again, as at 90993cce (`tests/known_bugs/values/item_that_filled_a_cached_property_is_a_copy.py`).
- **Test:** `tests/answers/test_identity.py::test_a_read_of_an_items_part_is_no_change_and_hides_none`

The loop's result is the caller's object and has the value. To give both, treefold would have to write to the caller's object, which it never does. To compare the value with its first state would mend only the first program.

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
