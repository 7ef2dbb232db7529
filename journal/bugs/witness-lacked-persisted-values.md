# A witness lacked the persisted values that it was asked about

Found by an independent model tester, at 90993cce. Under `on_error` over a `Persisted`, healthy nodes sat out with `KeyError`. The job then failed, or a sick node's stand-ins counted: 1,960 items for 2,000.

A task over persisted values may span several pages. A witness took the other node's whole span, but waited only for its first page.
It now fetches all of them, beyond its own limit of pages ahead, and begins when they have come.

**Cost.** A witness holds as many values as the first node's task did. No time was measured.

Test: `test_a_witness_gets_all_the_persisted_values_that_it_is_asked_about`.
