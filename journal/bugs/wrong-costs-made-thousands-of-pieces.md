# A wrong hint and a lost node made thousands of pieces and threads
- **Found by:** an independent model tester, at b040fc4 (`wrong_costs_and_a_lost_node_stall`, `scattered_pieces_exceed_memory`).
- **How it showed:** a 10 s job was still reducing after 100 s, with healthy nodes taken for lost and over their memory.
- **Cause:** all orphans were cut to fit the one node that seemed slowest, and each inbound piece got a thread at once.
- **Fix:** a deal makes at most 16 cuts for each node, and then passes over a node that does not fit. A whole round fetches 32 pieces at a time, the shortest first. Each item that raises `OSError` under `on_error` still adds pieces.
- **Cost:** none known.
- **Test:** `tests/core/test_no_starving.py::test_orphans_are_not_all_cut_to_the_size_of_one_slow_node`, `test_a_whole_round_fetches_a_bounded_number_of_pieces_at_once_and_the_shortest_first`
