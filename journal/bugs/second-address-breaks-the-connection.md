# A second address of a node broke its connection every second
- **Found by:** an independent model tester (`balancer_breaks_a_connection_each_second`).
- **How it showed:** After one reset behind a balancer, a healthy node's connection was made anew each second, for ever.
- **Cause:** A node keeps only a caller's latest connection. Each break made the second address be dialled, which broke it again.
- **Fix:** The second address is dialled only if the first has not mended the connection meanwhile.
- **Cost:** None known.
- **Test:** `tests/nodes/test_forwarded_addresses.py::test_a_second_address_of_a_node_does_not_keep_breaking_its_connection`
