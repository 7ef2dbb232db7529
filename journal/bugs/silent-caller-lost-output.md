# A silent caller lost output

**Found by** an independent model tester, at 90993cce.

**How it showed.** A caller that kept the GIL for 10 s got 82,300 of 200,000 rows. A node that left while the caller was paused lost 72 of 800 saved items' records.

**Cause.** A node dropped what went over 4 MiB, and handed on its pieces without their output.

**Fix.** Workers wait at 4 MiB. A node hands nothing over by itself while it keeps unconfirmed output, so those items are mapped again. The caller confirms with each ping, so that old output stops no handover.

**Cost** (not measured). A job that prints much stands still while its caller is away, and repeats a node's items if that leaves meanwhile.

**Test.** `tests/report/test_output_is_queued.py`: `test_a_silent_caller_loses_no_line`, and for the handover's condition alone `test_a_node_hands_nothing_over_with_unconfirmed_output`.
