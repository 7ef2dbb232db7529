# A job changed its kind of node too freely, or not at all

**Found by.** Independent model readers and testers of 90993cce.

**How it showed.** An `imap` that lost its nodes went on with another processor's bits. A job whose nodes all fell sick after some successes failed beside sound nodes of another kind.

**Cause.** Values of `imap` were taken to stand each by itself. And a job left its kind only if `fn` had never returned there.

**Fix.** An `imap` is bound to its processor by its first delivered value. A job with nothing delivered also leaves a kind whose nodes have all kept failing, at sound items too.

**Test.** The last two of `tests/usercode/test_kinds_of_nodes.py`.

**Cost.** Such an `imap` now waits for its kind, or raises `NoNodesLeft`. An outage of all kinds is waited out once for each.
