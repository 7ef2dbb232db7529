# An ended run's ticket kept the store's secrets
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `AWS_SECRET_ACCESS_KEY` stayed on every node's disk.
- **Cause:** Nodes kept what they needed to read the run's bucket.
- **Fix:** An ended ticket keeps only `HOME` and the search paths. For a bucket the node gives its row and the URL, and the asker reads the logs. Old tickets are cleaned as a node starts.
- **Not done:** A node that was down as the run ended keeps its ticket until it reads that end in the store. After a change of the cluster's key, no node reads the old tickets.
- **Cost:** `logs` of an ended run in a bucket needs the asker's own credentials.
- **Test:** `tests/sharing/test_ends_of_runs.py::test_no_secret_stays_on_a_nodes_disk`
