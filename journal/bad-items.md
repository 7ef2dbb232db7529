# Bad items

## Problem

One corrupt shot of 1.2 million ended a job of hours. `on_error=` lets it go on, and so removes the error that used to expose a wrong verdict.
Before, blaming an item for its node's fault cost a rerun. Now it would cost a shot of the image.

## Two ways to a replacement

| Failure | Who decides | Cost, on one worker |
|---|---|---|
| Any other exception | The worker catches it around `fn`. At first that was final, and now it needs a [second opinion](second-opinions.md). | 100,000 bad items among a million: 2.1 s for the whole job |
| A crash, `OSError` or `MemoryError` | The driver's table of attempts | About 0.1 s an item, for three new workers |

Sending every exception through the driver would have been one mechanism. It was not built: each bad item would lose its task's other items, cost a round trip, and lengthen every node's orders.

The driver's verdicts are final. They are in all orders and in every task, because the check of `fn` may map any item again, even in a merge. A worker asks the driver for the exception,
and calls `on_error` under the job's own state.

## Stricter proof than for an error

Without `on_error`, "it failed on every node" is enough to end the job. On a single node whose mount has just died, that would replace a sound shot. So under `on_error` only failures count whose
node has mapped an item since, and a task that only calls `on_error` is no such item. `retries=0` keeps that rule.

That makes a run of bad shots look like a sick node, and the last node's sickness ends the job. Two additions tell them apart:

- A failing node gets a probe at once. With probes only when no node was left, 100 bad items in a row took 13.4 s on two workers and 3.6 s on eight. They now take 6.6 s and 1.8 s (one run each).
- While nothing has succeeded, there is no item to probe with. The node then [tries all its items](bugs/few-sound-items-were-not-found.md). If those fail too, the job fails, as it should for a mistyped path.

## The list

A worker tells its node of each replacement before it hands over the value, and a status that shows a piece has all earlier notes. So the list cannot be short, whatever is lost or copied.
A node repeats its notes in every status, so a worker gives the text of only 100 different errors, and the type of the rest.

The list can be too long, for an item that fails only sometimes: it is replaced on one node, and a success on another is what counts. An exact list would have to travel with each partial.
Fetched operands and merges that outlive their round carry no form, so we saw a way for that list to come out short, and kept the error on the safe side.

## What the simulator found

15% of the seeds' jobs without a fatal item have the option, with bad items alone and in runs. The first 9,000 seeds, not all of which were reached, showed four faults, and 2,000 such scenarios then passed.

| Seed | Fault |
|---|---|
| 1004, 2956 | The only sound items were lost with their node. The job gave up in the moment before they were handed out again. |
| 74 | A node looked at its probe only when a task failed or orders came, since any success used to make it needless. A replacement does not. |
| 1700 | An idle node that has mapped nothing counts as failing, and one that maps a probe is not idle. So the probe was given and withdrawn for ever. |

## `accumulate`

A kernel may have half added an item to its block's image, and a crash does not say which item of a block it was. With `block=1` the image is the item's own, and is dropped. Other blocks are refused.
