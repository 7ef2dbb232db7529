# A drain dropped persisted values

**Found by** an independent model tester, at 90993cce.

**How it showed.** A node whose last items took over 10 s left without handing their values over. A later model tester found that values were offered only to one full node, while others had room.

**Cause.** The wait ran from the start of the drain. Failed copies were counted by parcel, and always went to the same node. A silent node's copy counted, and nothing noticed a taker that had paused.

**Fix.** Each new value starts the wait again. Failures are counted by parcel and taker, and the taker with the fewest goes next. Only holders that answer count, and the ends of a copy are asked whether they are there.

**Cost.** A paused holder now causes a further copy.

**Test.** `tests/core/test_handing_over_values.py`.
