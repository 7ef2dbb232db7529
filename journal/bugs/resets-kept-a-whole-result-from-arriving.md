# Resets kept a whole result from arriving

- **Found by:** an independent model tester.
- **How it showed:** A 40 MB result of the user's `op` needs 16 s at 20 Mbit/s. With a reset every 10 s, the call met its `timeout` of 100 s.
- **Cause:** A refused dial ends the round, and the next round pulled from byte 0. So did a node that fetched its sibling's piece.
- **Fix:** What has come is kept if the next round has the same piece from the same node. Each chunk names the piece's making, and at least one is asked for. New bytes at the caller count as progress. To keep dialling within the round would not do, since the reset makes the nodes seem gone, which ends the round anyway.
- **Result:** That job takes 19 s. With all three links that slow, and the caller or either node reset, it took 44 to 58 s.
- **Test:** `tests/wire/test_resumed_values.py::test_a_result_arrives_although_no_round_brings_more_than_one_chunk`
