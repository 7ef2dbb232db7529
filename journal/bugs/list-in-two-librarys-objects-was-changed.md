# `fn` changed a list that two of a library's objects shared

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** Two distant `optparse.Values` held one list, and each worker's copy had only its own item's entry.
- **Cause:** Only listed classes of libraries were opened.
- **Fix:** Any object that travels as its `__dict__` is, for its public lists, dicts and sets. Private fields, caches and what the class derives on a read stay closed, since a library fills those itself.
- **Cost:** Such items are walked further. Not measured.
- **Test:** `tests/answers/test_shared_between_items.py`, "list in two of any library's plain objects"

**Still open:** a class with slots or its own pickling, or a private field (`tests/known_bugs/values/list_that_two_librarys_objects_share_is_changed.py`).
The worker names a changed container by its place, and such a copy need not have the caller's parts in their order. A write to a private field cannot be told from the library's own.

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
