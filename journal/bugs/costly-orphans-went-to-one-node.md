# A lost node's costly items went to one node
- **Found by:** reading, after a benchmark's call on 1,000 nodes took 43 s for 32.
- **How it showed:** Only on paper. With a least span of 32, and 32 items of ten times the cost among 1,024 cheap orphans, a node of 8 workers got 16 of those.
- **Cause:** A job that guards its work cuts no span below a few seconds' work. That was turned into items by the mean cost of all orphans, and for stealing by that of the whole job.
- **Fix:** Each span is weighed by its own cost, in both places.
- **Cost:** Costly items may leave more pieces.
- **Test:** `tests/core/test_layout.py::test_the_least_span_is_fewer_items_where_they_are_costly_even_among_many_cheap_orphans`
