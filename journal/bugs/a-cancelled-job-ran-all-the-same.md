# A cancelled job ran all the same

Found by an independent model tester at 90993cce.

`treefold cancel` succeeded while the caller was out of reach for 15 s. All 20 items then ran, and the call returned.

**Cause.** The caller was told once, and nodes forgot the job with its caller.

**Fix.** Heads and nodes keep the last 10,000 cancelled ids, and answer each later mention of one. They keep them in memory, so a restart of all of them before the caller is back still forgets. The command fails unless some node answers on the connection that carried its order.

**Cost.** None known.

**Test.** `tests/nodes/test_late_cancels.py`.
