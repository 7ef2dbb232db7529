# Tests of faults on a host that stalls processes

**Problem.** CI's host takes up to half of the processors, and now and then stalls a process for a second or two. Two tests of `tests/faults/test_[a-l]*.py` had failed there or when starved.

**Method.** Ten to seventeen tests ran at once on six cores. Beside each, a script stopped one of its running processes, pytest's own included, for 1 to 2 s, on average every 10, 3 or 1.5 s.
pytest's hook for passing asserts logged the margins. Before any change, 1 of 328 tests failed under 464 stalls. So most of what follows was found by reading, and then provoked by a sleep in the test.

## A mistyped path took too long to fail

`test_a_mistyped_path_fails_without_trying_every_item` once counted 200 calls, and mostly 42 to 92. **The product was at fault.** Before a verdict, a node whose last failure is over a second old gets a last chance.
Its clean record made it the best node for every item that had failed anywhere, so it was given all of them, and meanwhile the next node grew stale. The cost was the square of the number of nodes, and showed only where a failure takes a moment.

Until `fn` has returned, a recalled node now holds one retry for each worker. Simulated, with two workers a node:

| Nodes, and a failure's time | Calls before | Seconds before | Calls now | Seconds now |
|---|---|---|---|---|
| 4, 0.3 s, eight seeds | 46 to 176 | 3 to 25 | 46 to 96 | 3 to 12 |
| 4, 1 s, six seeds | 161 to 192 | 66 to 83 | 85 to 103 | 27 to 36 |
| 16, 0.3 s, two seeds | Not measured | | 341, 352 | 11, 20 |

The cost is that a job which begins in an outage is less likely to outlast it by accident. In 521 simulated jobs on mostly sick nodes the rule applied in 116. Ten of those now raise where they had dawdled until a node recovered, and one went the other way.
The checker found no needless error in those, or in 1,021 ordinary seeds, of which only one reached the rule. The last chances still come one after another.

## A phase lasted 1.7 s

About 115 tests strike while a 20 MB transfer runs. They mostly used a quarter of it, and at most 57%, but one stall of pytest would end the phase.

| Option | Verdict |
|---|---|
| A larger transfer or a slower link | Every test gets longer, and the race stays. |
| The test slows the link once it sees the phase | It has to be on time for that. |
| An nftables quota that drops packets | Not built. It is a further fault. |
| **A token bucket with a peak rate** (`Testbed.brake`) | The kernel passes 70% at full speed and the rest at 4 Mbit/s, until the fault has struck. A test that is on time never meets it. |

With a sleep of 2.5 s before each strike, 32 of 32 cases passed. The abandoned jobs then showed that a node may send two partials in a whole round, so its own counter does not tell whether one has arrived. The phase now checks every receiver's.

## Nodes that live 15 s

A life included Python's start. Under load a node mapped for only 5 s, and the job took up to 95 s of its 120. Successors now start three turns early, and are cut off until theirs (`standby` in `benchmarks/churn.py`).

| The job of `by_early_delivery` | As it was | With standby |
|---|---|---|
| Nearly idle cores: how long a successor maps, in one run | 11 to 12.6 s | 12 to 12.7 s |
| On one core beside four busy loops: the job, in two runs | 67, 74 s | 45, 54 s |

Without safekeeping both cases still time out. To evict a node only once its successor has mapped an item would hide a job that cannot end, and a job could finish before its third loss.
A worker's imports are still part of a life.

## Smaller races

| Test | Race | Change |
|---|---|---|
| Those that count attempts or crashes | A stalled node was suspected, and its item rightly ran once more. This was that one failure. | They stop no node, so they get `long_patience`. |
| A slow item is raced | The copy had to begin within the item's 5 s, but waits four times the longest task. | Neither attempt ends before the first has seen the second. |
| An item that hangs is stopped | Its neighbour had to outlast the stop, with 5 s to spare, or the allowance grew to 350 s. | The neighbour also waits for the repeat. |
| A node is resumed once it is missed, in admission | The job needs no node that has not answered, and lag could excuse the silence until its end. | Its items wait at the gate. |
| The last hop's victim | Two looks in a row could see the same counters, and pick the wrong node. | The second waits for 2 MB more. |
| Nodes hand over without their caller | It counted all repeats, and a stall of 2 s before the fault made four or five in 4 of 6 runs. | It counts those after the caller's return, since only the caller hands out items. |
| A link that crawls | A sound node that stalled twice in 10 s was set aside too, in 6 of 20 runs with a stall every 1.5 or 2 s. | It stops no node, so it gets `long_patience`. |
| A timeout names silent nodes | The message did so only once they were suspected. | It also does while none has answered. |

The workers of `test_attempts.py` no longer import pytest.

## Left as it is

- Three tests need their job to reach some point before its `timeout` of 5, 8 or 12 s. None failed.
- The tests of leases suspend a node, so they keep the default patience. A false suspicion before that would confuse them.
- An abandoned round takes 30 s to check, since a node pools its freed memory for so long.
