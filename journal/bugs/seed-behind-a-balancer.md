# A seed behind a load balancer cost a node in every job
- **Found by:** an independent model tester, at b040fc4 (`seed_behind_load_balancer`).
- **How it showed:** A 1 s job took 12 s, and a healthy node "answered, but moved no data". A broken connection made the caller take that node for dead.
- **Cause:** The caller made all its connections to the first node through the seed's address, and they reached other nodes.
- **Fix:** Once that address leads to a node with another address of its own, the caller uses the first node's own address. Doing so from the start would bypass a forwarder that the user chose.
- **Cost:** One further dial.
- **Test:** `tests/nodes/test_forwarded_addresses.py::test_a_balancer_costs_no_node`, `tests/nodes/test_forwarded_addresses.py::test_a_node_is_not_taken_for_dead_when_a_balancer_leads_to_another`
