# A target's lock outlived its call

Found by an independent model tester at 90993cce. A rerun was refused while a killed caller's process pool lived. So was an item's repeat while its first attempt, with a nested `out=`, was paused.

**Cause.** A fork shares an `flock`, and a paused process keeps it.

**Fix.** A forked child closes the locks' descriptors. A call inside an item takes no lock, and is fenced by the later one.

**Test.** `test_neither_a_dead_callers_child_nor_an_items_paused_attempt_keeps_the_lock`, in `tests/storage/test_every_target.py`.

**Cost.** None.
