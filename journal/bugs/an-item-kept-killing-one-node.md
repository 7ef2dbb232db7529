# An item kept killing one node

Found by the developers, before 90993cce. An item that raised on one node killed the other five times or more, over minutes.

A node that dies reports no failure, and its successor had never tried the item.

Two deaths at one address, each while the node ran that item, now count as a try there. They are no failure of the item, which still needs its retries elsewhere.

**Cost.** If other causes kill a node twice in one item, the verdict no longer waits for its third start.

Test: `test_an_item_does_not_kill_the_node_at_one_address_again_and_again`.
