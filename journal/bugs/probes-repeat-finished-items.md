# Probes repeat finished items (open)

- **Found by:** an independent model tester at 8f651130. The scripts are `tests/known_bugs/engine/*probe*.py` and `brief_outage_sits_out_all_nodes_but_one.py`.
- **How it showed:** Emptied files, a file cut short under `imap`'s loop, 16 for 60 in an outage, a failed job, a refused restart, and sound nodes that sat out.
- **Cause:** To tell a bad item from an outage, a finished item is mapped again. Its writes are taken for harmless, and its outcome for the node's health.
- **Not tried, for lack of time:** Mapping an item once more whose latest attempt failed; holding a probe's value back from `imap`. An item that skips its work returns just as one that does it, so no probe can tell those apart.
- **Attempts that failed:** Sitting no node out in favour of one on which `fn` has raised too left 3 of 4 out all the same. In the simulator, nodes are also blamed after the outage, when a witness returns for items that raised during it.
