# A neighbour's large job made inputs travel again
- **Found by:** an independent model tester at 90993cce.
- **How it showed:** after another caller's job of 300 MB on nodes of 500 MB, 93% of a connected caller's unchanged 60 MB model was sent again.
- **Cause:** evicted blocks waited for the disk only in free memory, and the job that evicted them left none.
- **Fix:** they also wait in the room that the new inputs have yet to fill, and are dropped before its pages are made. With only that, 56% still travelled, since the job's workers evicted the rest later. So once a caller's first block is evicted, its others are written while they are still cached.
- **Cost:** blocks may be written that are never evicted.
- **Still open:** no job waits for these writes. So inputs travel again if the disk is too slow, or if the first to evict them is a growing worker.
- **Test:** `test_blocks_wait_in_the_room_of_the_inputs_that_evict_them_until_those_come` and the next, in `tests/wire/test_set_aside.py`.
