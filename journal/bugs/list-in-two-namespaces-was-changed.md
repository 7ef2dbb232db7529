# A list that two of argparse's namespaces held was changed unnoticed

**Found by** the project's own review of open bugs.

**How it showed.** 20,000 for 20,001, with no error.

**Cause.** A library's object is opaque to the search for what items share.

**Fix.** A `Namespace` holds only the program's data, so it is opened [as a `UserDict` is](list-in-two-user-dicts-was-changed.md). This mends one class and not the kind: the open script now uses `optparse.Values`.

**Cost.** A pass over its fields in each task.

**Test.** `tests/answers/test_shared_between_items.py`.
