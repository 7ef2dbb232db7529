# Waiting for a repair filled the caller's loop
- **Found by:** a run on 300 nodes, at 9f12bb3f.
- **How it showed:** After a loss, a call over persisted values never ended.
- **Cause:** Twenty times a second, each waiting page searched its parcels, looked at every node, and made a decision that could go through all parcels.
- **Fix:** A series [keeps what it lacks up to date](../long-repairs.md#hundreds-of-waiting-nodes), and all who wait share one look.
- **Cost:** With 600 waiting pages, each hears of its values up to 0.3 s late. Each copy of a parcel takes one more entry in a dict.
- **Test:** `tests/core/test_persisted_chains.py::test_what_a_series_lacks_follows_each_change`, and `test_all_who_wait_share_one_look`
