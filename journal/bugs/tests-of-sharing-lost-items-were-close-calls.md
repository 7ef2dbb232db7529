# Two tests of who takes lost items were close calls
- **Found by:** the project's own review, in a run of the suite on two busy cores.
- **How it showed:** Two tests in `tests/faults/test_repairs.py` failed on who took a lost node's items. The answers were right.
  The `last_hop` rows of `test_lost_items_that_take_no_time_cost_the_round_no_further_piece` failed in 3 of 6 runs there,
  and the `striped_round` rows of `test_only_the_lost_nodes_items_are_mapped_again_and_survivors_share_them` in 1 of 24.
- **Cause:** The driver shares lost items if that saves more time than a further piece costs. It measures both, and on a slow machine the tests' premises were false.
  - Items that "take no time" make 20 MB each, which took 0.13 to 0.17 s in the failures. With a small model and a root that comes whole, the driver has measured no link. It assumes 1 Gbit/s, so a piece costs 0.16 s.
  - Sharing four items of 1.5 s saves 3 s. A piece was measured at 2.3 to 2.9 s in the runs that passed. In the one that failed, the next round did take 3 s.
- **Fix:** The assertions are the same. The first rows have a model of 20 MB, from which the driver learns that a piece costs about 2 s. The others have items of 4 s.
  Both close cases are now played in the simulator, where times are exact.
- **Cost:** Three tests take 15 s longer. On a link far slower than 1 Gbit/s, a job like the first can still make a piece more than is best. To time a whole root as it arrives would mend that, and is work on speed.
- **Test:** Those two, and `tests/core/test_stories.py::test_lost_items_are_shared_only_if_that_pays_even_in_a_close_case`. Its rows fail if the assumed rate is ten times as high, or the measured one 30% lower.
  An independent model tester found that with items of 4 s, a real driver that capped its measured rate at 5 MB/s passed. `test_the_driver_takes_a_striped_round_for_no_slower_than_it_was` now holds that rate against the bytes that arrived.
- **Review:** Two independent model testers found the longer items less strict about the measured rate of a round. A further test catches a cap on that rate, but not a collector that lists only half of its chunks, which the items of 1.5 s did catch. That affects speed only.
