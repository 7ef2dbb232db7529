# A node kept announcing an address that its machine had lost

- **Found by:** an independent model tester, at b040fc4 (`node_address_changes`).
- **How it showed:** after a change of address, no caller found the node again.
- **Cause:** it looked for its address once, and a caller tied each node to the first name that it had dialled.
- **Fix:** a node that found its address itself checks it at each registration. A caller moves a broken link to whichever name answers with its id.
- **Cost:** none known.
- **Test:** `tests/nodes/test_membership.py::test_a_node_is_found_at_its_new_address`
