# A global with a computed name went from the caller to each node
- **Found by:** an independent model tester, reading the manual.
- **How it showed:** the caller sent 16 copies of a model to 16 nodes.
- **Cause:** each node pulled each answer from the driver.
- **Fix:** the nodes that ask for one answer of 1 MiB or more form a binary tree in the order of their asking. If a node's source fails, or cannot reach the driver, it goes on from the driver at the byte that it has reached.
- **Cost:** a new reply in the wire protocol. A node forwards an answer only once it has all of it, and this tree ignores racks. Each worker still has its own copy.
- **Test:** `tests/test_wire_bytes.py::test_a_model_that_only_workers_name_leaves_the_driver_once`, `test_such_a_model_goes_on_from_the_driver_if_its_relay_fails`
