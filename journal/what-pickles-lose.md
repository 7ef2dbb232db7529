# What pickles lose

## A library's own pickling

**Problem.** A library's `__reduce__` or `__getstate__` may drop or round a field. Each such case had its own patch, or was a condition of the contract.

| Option | Outcome |
|---|---|
| Rebuild each object in the caller, and compare | A prototype found attrs' and pandas' losses, but not polars'. Not kept: rebuilding may open files and connections, and doubles the cost. |
| Refuse any difference | Not built. Libraries drop caches and locks on purpose. |
| Send the fields that the reduction does not pass on, and compare where the object is rebuilt anyway | Chosen (`_values/lost_fields`). |

The rule was tried on 227 ordinary objects of some 40 packages and the standard library. Thirteen had fields sent beside their pickles. The first version failed for three, and none is refused now:
- It put back the time that joblib's `Memory` drops, which would have changed a checkpoint's identity in each run. A field that a hook names and gives nothing for now stays dropped.
- It sent the wrapper that torch's scheduler puts on its optimizer, which has no pickle. A library's closure is now left alone.
- A class of sympy's has `None` for its module, and an attribute that imports Sage when it is read.

We first took a field as passed on if the very object was among the reduction's parts. A field that held 3 was then lost, since `random.Random`'s version is 3 too. Integers now count only under their own name.
Putting back a kept hash undid its renewal, so those classes are left to `kept_hashes`.

**astropy's `WCS`** keeps its numbers in C, where that rule sees nothing. It has a reducer, which rebuilds a copy and compares its coordinates before it sends. Of 89 made from astropy's test files, astropy's pickle gave the same bits for 42, and ours for 87.
The other two have a `-TAB` axis and are refused; astropy's pickle raises for them too. All the round trips took 0.34 s for 0.56 s. TPV's coefficients cannot be read from Python, so they go in a header with 17 digits.

## Sets

pickle gave the sender's order for 397 of 1,000 sets, and [the best of five ways to refill one](bugs/sets-change-their-order.md) for 887. A copy of the table, slot by slot, gave it for 3,000 of 3,000 (`_python/set_order`).
That writes to CPython's `PySetObject`, so a probe checks the layout first, and a test fails if the probe does. Only `persistent_id` sees sets, so a pickle is first searched for their opcodes, as for NaNs.
A checkpoint's file still holds only the members.

## Cost

Processor time to pickle items, in milliseconds. Each is the best of five, on a loaded machine.

| Items | Before | First version | Now |
|---|---|---|---|
| 300,000 floats | 6 | 6 | 6 |
| 100,000 tuples of a float and a text | 25 | 272 | 53 |
| 20,000 paths | 40 | 56 | 43 |
| 20,000 of pandas' timestamps | 47 | 346 | 68 |
| 20,000 UUIDs | 275 | 712 | 488 |
| 500 frames | 48 | 223 | 67 |
| 20,000 sets of two strings | 5 | 84 | 17 |
| 5,000 sets of 40 integers | 12 | 239 | 219 |
| One set of 500,000 integers | 122 | 641 | 564 |

The first version took libraries' objects off the pickler's short path, and copied the memo whenever a float's bytes looked like a set's opcodes. A tiny result takes 11 to 12 microseconds either way.

The search for items in what `fn` captures took 0.85 s for 500,000 tuples. If all of those are the items, each page must be able to refer to each: that job took 126 and 211 s.
It was dropped once for that cost, and is back because the answer was wrong. The lead is still to let each page name its own paths.

## Each fault

The tests are in `tests/answers`, unless a folder is given.

| Id | Fault | Outcome | Test or reason |
|---|---|---|---|
| I1 | An item that filled a `cached_property` or a lazy array came back as a copy | Mended. It is itself, and gains the value. This is the one write that treefold makes to a caller's object, and a loop makes it too. | `test_identity.py::test_an_item_that_has_only_cached_values_is_itself_and_has_them` |
| I2 | A `Persisted` gave a copy of a changed object's old state | Refused, with `InputChanged`. To give the object would [disagree with jobs](bugs/persisted-showed-a-change-that-jobs-missed.md). | `test_routes.py::test_fetches_and_jobs_agree_after_a_change_to_what_a_fetch_gave` |
| I3 | `is` was false deep in what `fn` captures | Mended, for containers and plain objects. Only code that uses `is` or `id` pays. | `test_identity.py::test_an_item_is_itself_deep_in_what_fn_captures` |
| I4 | A library's pickle dropped an attribute | Mended. One with no pickle raises when it is used. | `test_lost_fields.py` |
| I5 | polars' codes differed | Refused if the code that has been packed by then names `to_physical`. Codes [cannot be set](bugs/pickles-that-drop-what-fn-reads.md) in a process that holds other categories. Other ways to read them fall under B. | `test_lost_fields.py::test_the_codes_of_categories_are_refused` |
| I6 | A set of numbers changed its order | Mended | `test_lost_fields.py::test_a_set_keeps_its_order_and_goes_on_alike` |
| L1 | Data in a library, or a cached call's effect on one, did not travel | Condition B | A read fills `mimetypes._db` as a write does, and [600 globals differed](bugs/cached-array-comes-without-its-effects.md) in libraries that had only been read. |
| L2 | A class that only compiled code holds had the import's attributes | Mended for its data: a class that differs is fetched when an attribute is first read, so an unused one sends nothing. A replaced method or a new attribute falls under B. | `test_conditions.py::test_a_class_that_only_compiled_code_holds_is_the_callers` |
| L3 | Workers' caches follow each call's globals | A rule of the contract | [Two right programs differ only in intent](cached-functions.md#what-only-workers-have-cached). `test_conditions.py::test_a_call_follows_its_own_globals` |
| L4 | A lone worker made up a name | Refused if the function reads the process's id or the clock and the name holds that. To fill the caller's cache would break L3's rule, under which the rest falls. | `usercode/test_cached_calls.py::test_nor_a_name_from_the_process_or_the_clock` |
| L5 | `fn` left state in a library | Condition A | The loop's value needs the items in order in one process, and a library's write [looks like its read](what-no-rule-can-see.md). |
| C1 | `max` met a late NaN | Refused | `test_conditions.py::test_a_nan_that_would_hide_a_value_is_refused` |
| C1 | Any other `op` is wrong on one untried value | Condition C | No sample shows associativity. |
| C1 | An iterator undoes a late change; two items share a list in a library's private field; `op` compares, in a helper, what it changes | Condition A | The first takes reading all inputs after each item, the second looks like a library's own cache, and Python has no hook on `is`. |
| C1 | A global with no pickle differs between workers' imports | L3's rule | Python cannot read it, so [equal and different ones look alike](bugs/unpicklable-global-follows-each-import.md). |

**Peers,** on small versions of these programs, with two workers. None raised.

| | Loop | Dask | joblib |
|---|---|---|---|
| L1: a registered type | found | `None` | `None` |
| L2: a changed class attribute | the script's | the import's | the import's |
| L3: a cached value after its global has doubled | 8, 8 | 8, 8 | 8, 8 |
| L5: a count of what items have registered | 36 | 20 | 20 |
| A shared list | 36 | 8 | 10 |
| An iterator's change | 12 | 8 | 8 |
| `max` with a NaN | 50 | 1 | |

Ray and Spark also lost L1's data and L5's state.

**Sound programs that are now refused:** six kinds, each with its step in the changelog. They use a returned loss as a constant in a gradient, fetch old copies from a `Persisted` on purpose, checkpoint items that have filled a cache,
call `to_physical` on something other than their `Categorical`, have a NaN under `max` that happens to hide nothing, or make a stamped name that only one worker ever sees.
