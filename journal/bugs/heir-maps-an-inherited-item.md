# A drained node's last item was mapped again by its heir

- **Found by:** CI, in a fresh clone of b040fc4: `test_a_drained_node_hands_over_at_once_what_is_finished_and_then_what_was_running[whole]`.
- **How it showed:** item 3 ran twice, in 2 to 12 of 72 runs on a busy machine. The result was right.
- **Cause:** the leaving node's last piece completed the job, so a round fetched it while the heir was also told to inherit it. The heir
  counted the span of the round's running merge as done, and dropped the copy. Its list of unstarted items did not count that merge, so it mapped the item.
  The driver also believed the heir, and let the leaving node go before the piece was safe.
- **Fix:** a round's merge counts as done only once it has ended, since it only borrows its operands.
- **Cost:** none known.
- **Test:** `tests/core/test_heirs.py`, which gives a node the two orders in either sequence.
