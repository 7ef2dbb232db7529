# The links stood idle while a broken round's items were mapped again
- **Found by:** a model developer, on 300 machines, where one loss took the last round from 8 s to 17 and 24.
- **Cause:** a round needed every piece, even for chunks in which the lost one was blank.
- **Fix:** [a round goes on with those chunks](../lasting-progress.md#a-round-without-the-lost-pieces), and adds zeros for the lost piece.
- **Cost:** one more round, which the report counts, and two more fields in a round's orders.
- **Test:** `tests/faults/test_repairs.py::test_a_round_goes_on_while_a_lost_window_is_mapped_again`
