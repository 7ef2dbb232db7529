# Set-ups were known by their function alone

Found by an independent model tester, at 0eac852a. 90993cce ran these programs.

Four sound programs were refused: a cached reader that removed its own item's file, a cached `work_folder(shot, iteration)` in the second iteration, the same after `cache_clear()`, and a folder for each process in `scratch=`.

**Cause.** Any two calls of one function counted as a repeat, although a loop would make both.

**Fix.** A set-up is known by its function and its plain arguments (`_worker/checks/set_up_calls`). A removal is refused only if that very call has run before. A scratch function's paths that hold the process's id are no outputs.
The caller's cache stays empty, so its counters do not show `cache_clear()`. But that frees the table of its dict, which we allocate by adding a key and taking it out.

| Option | Verdict |
|---|---|
| Digest the whole of each argument | Not built. An object that has changed would pass for another, and its output would be wiped. |
| Spare every removal by a call with arguments | Not built. A cached `sweep(folder)` loses rows. |
| Spare all paths of a function in `scratch=` | Not built. A connection is listed there, and its database is an output. |

An entry of a bounded `lru_cache` counts as dropped if more items of the earlier call had one each than the cache keeps, and the same item now makes it again. To be sure would take every hit of all earlier items, and waiting for those. Overflow alone will not do: a batch that begins with the last one's line would wipe it.

**Still refused.** In a later call: arguments that differ only in an object that is not plain, a dropped entry whose item has another place, and a library's cache that was cleared.

**Cost.** A worker asks the caller once for each of a function's first 16 calls, if that names any file.

**Test.** `tests/usercode/test_set_ups.py`, from `test_a_cached_reader_may_remove_its_own_items_file` on.
