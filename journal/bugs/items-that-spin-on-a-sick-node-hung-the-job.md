# Items that spin on a sick node hung the job

Found by the developers, before 90993cce. A busy item was stopped only once 99% of the job was done. So a node on which every item spins hung any job of under 100 items for each of its workers.

It is now also stopped after its allowance if its node has finished no item, while one that has is idle.

**Not built.** The same for a node that has finished items. There it looks like a job whose few long items lie together, and each would lose all its progress as soon as a node fell idle.
An item that hangs on every node hangs the loop too, and nothing tells it from a long one.

**Cost.** If a node's first items take over ten minutes and ten times any other, they are begun again once.

Test: `test_items_that_spin_on_every_worker_of_one_node_move`. `tests/known_bugs/engine/items_spin_on_a_node_that_falls_sick.py` shows the rest.
