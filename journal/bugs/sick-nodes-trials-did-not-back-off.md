# A sick node's trials did not become rarer
- **Found by:** the project's own review, in a run of the suite on two busy cores.
- **How it showed:** `test_sick_nodes_are_named_and_the_others_finish[raising-start]` timed out with 63 of 128 items mapped. Two sick nodes had failed all their 64 items one by one.
  The sound nodes did nothing but retry those, each in a new worker.
- **Cause:** A failing node tries one more item after a pause that doubles with each failed trial. Any failure on the node made the driver forget the trial. If an item takes longer to fail than the first pause of 0.5 s,
  two can overlap. Then each failure wiped out the record of the next trial, none counted, and the pause never grew.
- **Fix:** Only the trial's own failure ends it.
- **Cost:** Such a node, once it has recovered, now waits out its pause like any other.
- **Test:** `tests/core/test_stories.py::test_a_sick_node_whose_trials_overlap_still_pauses_longer_after_each`: 15 failures a node, and 64 without the fix.
