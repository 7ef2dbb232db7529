# A cached reset in an open transaction wiped rows
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Four or five of 24 picks were blank.
- **Cause:** In WAL mode an update reaches no file until the commit, which an item made after the run had ended.
- **Fix:** Rows that a set-up has changed and not committed count as an overwrite. If that is refused, they are rolled back.
- **Cost:** A set-up with a database open for writing looks through the heap for connections. A map in `/dev/shm` is still unseen, since processes talk through those.
- **Test:** `tests/usercode/test_set_ups_in_place.py::test_nor_blank_them_in_a_transaction_that_it_leaves_to_an_item`
