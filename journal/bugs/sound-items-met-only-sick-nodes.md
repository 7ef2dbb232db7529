# Sound items met only sick nodes

Found by the developers, before 90993cce. Under `on_error`, a job with one sound item in 24 failed if two of its three nodes were sick.

While no item had succeeded, each was tried on two nodes. It now goes to `retries + 1`.

**Not built.** To ask every node. Until a success, the job looks like one with a mistyped path, and each of 300 nodes would run through all of that.

**Cost.** Such a job fails half as late again.

**Still open.** More than `retries` sick nodes can fail a job of mostly bad items: `tests/known_bugs/engine/sound_items_meet_only_sick_nodes.py`.

Test: `test_the_only_sound_item_is_found_although_a_sick_node_has_it`.
