# `drain` through a port forwarder reported a failure
- **Found by:** an independent model tester (`drain_through_a_forwarder_fails`).
- **How it showed:** The node handed over and exited with 0, and `drain` said that it no longer answers.
- **Cause:** Only a refused connection showed that a node had stopped, and a forwarder accepts every one.
- **Fix:** A node's last message says that it stops.
- **Cost:** One more message in the wire protocol.
- **Test:** `tests/nodes/test_forwarded_addresses.py::test_drain_through_a_forwarder_succeeds`
