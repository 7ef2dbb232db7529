# Nodes that had forgotten a job both mapped an item

Seed 50094205 showed it, at 90993cce. The driver was paused and its connections were reset, so the nodes dropped the job. Two then began item 44 at once.

The item was in both nodes' orders, which does no harm while one has finished it. Common items were sorted out only for a node that came back from silence, and to a paused driver none had been silent.
A node that has begun the job afresh now counts as having come back.

**Cost.** One more exchange of orders after such a reset.

Test: `test_nodes_that_have_forgotten_a_job_do_not_both_map_an_item`.
