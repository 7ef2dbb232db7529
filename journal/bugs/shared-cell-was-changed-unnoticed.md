# A list in the cells of two frames was changed unnoticed

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** 1,000 for 1,001, with no error.
- **Cause:** Frames and arrays were opaque to the search for what items share.
- **Fix:** The cells of object arrays, and of pandas' object columns, and the arguments of a `partial`, are searched as any container's entries are.
- **Attempts that failed:** None. Opening every library's object was rejected: copies of a frame share private parts, in an order that a pickle does not keep.
- **Cost:** A pass over such cells in each task.
- **Test:** `tests/answers/test_shared_between_items.py`
