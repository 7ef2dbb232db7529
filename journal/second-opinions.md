# Second opinions

## Problem

[`on_error`](bad-items.md) replaced an item at once unless it raised `OSError` or `MemoryError`, on the guess that no machine causes other exceptions.
A program showed the guess wrong: its solver could not start on one of two nodes, `check_output` raised `CalledProcessError`, and 68 of 120 sound shots were replaced.
The sick node got more than its half because it failed quickly and stole work. A `RuntimeError` from a library does the same, so no list of types can be the cure.

## Options

| Option | Outcome |
|---|---|
| Retry more types | Done for `SubprocessError`, `BrokenExecutor` and `retry_on=`, since a job without `on_error` should outlive such a node too. Alone it leaves every other type wrong. |
| Send every exception through the table of attempts | Not built. That costs about 0.1 s and three new workers an item, and moves each item, which cuts its node's piece in a dozen. |
| Merge at once, check later, and drop the node's pieces if it was wrong | Not built. One passing error would cost a node's whole work, and with a steady rate of them no piece would ever be clean. |
| Let another node map the whole task again | Not built. It needs no change to workers, but runs sound items twice, with their side effects. |
| **Hold the task's partial back, and let another node try only its failed items** | Chosen. A bad item costs one more call of `fn`, and no piece moves. |

The witness stops at the first item that returns. A node that fails in a millisecond gets tasks of a thousand shots, and one worker must not run them all.
Its value is dropped, and the task's items go to the witness as ordinary work. To the table of attempts that is a failed probe, so the rules that hold and set aside a sick node apply unchanged.

## Wrong guesses, which the simulator showed

| Guess | What happened | Rule |
|---|---|---|
| Any other node will do, and a busy one can be passed over | With five of six nodes sick, the sound one had a queue, so sick ones confirmed each other | Nodes where `fn` returns go first, are waited for, and others cannot use up the tries |
| A node that answers will get to it | Seed 1097: its only worker could not be killed, and the job hung | After 60 s of that it is not asked |

The new timing also uncovered an older gap, in seed 306912. The last node was 20 times slower, and one merge of its own made the round's merges look usual, so a sick node that had recovered was never recalled.
The last node's times are now no measure until the others have had that one chance.

Two more rules have tests of their own. If items fail again on the node that got them, only the one that returned moves, so a job ends where each node has half of the files.
An item that returns only when its value is dropped is replaced after `retries` such moves.

## Cost

Every tenth item is bad. Seconds for three runs, by turns with f0e4781, on four cores of a machine that was shared and busy:

| Job | f0e4781 | Now |
|---|---|---|
| A million items that take no time, 2 nodes of 2 workers | 0.92, 0.83, 0.77 | 1.19, 1.54, 1.19 |
| The same on one node of 4 | 0.63, 1.10, 0.80 | 0.72, 1.13, 0.64 |
| 1,000 items of 20 ms, and bad ones fail as they end | 5.24, 5.33, 5.27 | 5.84, 5.88, 5.81 |
| The same, and they fail as they begin | 4.72, 4.77, 4.75 | 4.79, 4.85, 4.78 |

A node holds back at most two partials a worker, and then waits. So if the only other node is restarting, bad items can stop it for a minute.
`on_error` runs before the second opinion, since the task goes on, and its value may be dropped. An exception that all nodes raise for a while still earns stand-ins, unless `retry_on=` names it.

## A witness that stalls (seed 350002374)

A stall was weighed as a crash, so it earned a stand-in in two ways. On a failing witness it counted at once as the second failure.
On any other, the next task left the hung item out, and if the rest raised, that counted for all of them. So one passing hang on a sound node could cost a sound item.

A stall is now no opinion. Once the rest have been tried, all the items are asked for again. A witness that stalls `retries + 1` times is dropped, and uses up no try.
If no other node is left then, the stand-in counts, as on a cluster of one. To wait on would let a node with a hung mount hold up every job that has a bad item.
