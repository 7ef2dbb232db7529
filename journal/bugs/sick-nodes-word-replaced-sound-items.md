# A sick node's word replaced sound items

Found by an independent model tester, at 90993cce. With the sound node paused for 20 s, a sick one gave 0 for 40. With `retries=0`, one sick node of three left 36 to 70 of 300 shots.
A later model tester got 0 for 40 where the sound nodes were of another kind.

A stand-in was upheld whenever no witness could be asked, and `retries=0` asked none.

One witness is now always owed. While any node that has not tried the item is away, `fn` must since have returned on a node that failed. A probe shows that, or else the node's further items, for which it may hold 256 more doubts.
If the probe fails and the node later recovers, its doubted items are mapped again. If nothing can show it for a minute, the job raises `JobError`.

| Option | Verdict |
|---|---|
| Trust any node on which `fn` has ever returned | Not built. A node that falls sick halfway would replace the rest. It is the fallback only where no item is left to try or probe with. |
| Wait for the absent node without bound | Not built. A dead machine is only silent, so a job with no sound item would hang. |
| Take a node's `mapping` for work that may yet succeed | Tried: 15 of about 1,300 seeds hung, since that includes the doubts themselves. |
| Ask no more witnesses than `retries` | Tried: seed 375000034 failed beside three nodes that were never asked. Others are now asked once nothing else is under way. |

**Cost.** With `retries=0` a bad item is tried twice. After a loss, a finished item may be mapped again. A job with an absent node fails if every item that its nodes can reach is bad, as the first few of an `imap` may be. No time was measured.

Tests: `tests/core/test_second_opinions.py`, and `tests/faults/test_witnesses.py` on real nodes.
