# A list that two UserDicts held was changed unnoticed

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** 20,000 for 20,001, with no error.
- **Cause:** A library's object is opaque to the search for what items share.
- **Fix:** `UserDict`, `UserList` and `ChainMap` are opened, since their pickles keep their fields in order. Other libraries' objects [stay closed](../open-bugs.md).
- **Cost:** A pass over their entries in each task.
- **Test:** `tests/answers/test_shared_between_items.py`, "list in two of ...".
