# A memoized item hid a wiping set-up

Found by an independent model tester, at 0eac852a.

A cached function wrote a header with `"w"`, and the function that appended each row was cached too. Half of the rows were lost, with no error.

**Cause.** Nothing written within a cached call counted as an item's, and an inner cached call counted as a part of the outer.

**Fix.** An inner call is followed by itself. What a cached call with arguments writes counts as an item's, for the paths that another function has set up.

**Cost.** A cached `build(name)` that writes into a folder which another cached function renews is refused too. Nothing tells it from an item.

**Test.** `test_a_memoized_items_rows_count_as_output`.
