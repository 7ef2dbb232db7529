# A table that op names was asked for an item

- **Found by:** an independent model tester (`op_beside_a_table_fails`).
- **How it showed:** A case-insensitive dict raised `AttributeError`, though `op` gave it only strings.
- **Cause:** [The check of changed keys](op-changed-its-own-key.md) called the subclass's `__contains__`.
- **Fix:** It calls that of `dict`, `set` or `frozenset`.
- **Cost:** None. An `op` that changes a key of a table that it names is still refused if it only takes the table's `len`.
- **Test:** `tests/answers/test_identity.py`, "a table of names".
