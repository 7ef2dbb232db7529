# A run that was submitted to `treefold up` used one node
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Every call ran on one of three idle nodes. `TREEFOLD_MIN_NODES=3` failed the run, and a drain of its node hung it.
- **Cause:** A minder knows only its own node's list, and the nodes of `up` did not know of each other.
- **Fix:** Once they have started, `up` sends each node all addresses on its standard input, and the node lists them.
- **Not done:** Having them join each other would cost a registration every two seconds, and warn wherever a firewall parts them. Addresses in the ticket would be stale once `up` has restarted.
- **Cost:** One line for each node. One address of `up`'s list now leads a caller to all its nodes.
- **Test:** `tests/launch/test_runs_on_up.py`
