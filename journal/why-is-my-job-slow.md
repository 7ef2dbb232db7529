# Why is my job slow?

## Problem

With one slow shot, `treefold status` said "39 of 40" and no more: not which shot, on which node, or for how long. A job that had ended left no trace but in the nodes' logs.

## Who knows what

A caller knows its job's phase, pace and lost nodes, but it never listens, so `status` cannot ask it. A node knows its running items.

| Option | |
|---|---|
| Take the running items from the heartbeats | They go only to the caller, and they have to stay small on a thousand nodes. |
| Have a node pass the question on to the caller | A paused caller, which is one cause of a slow job, would hold up the answer. |
| Put the caller's view into its ping to every node | 300 copies a second, of which one is read |
| **Ask the nodes for their items on demand. The caller tells its view to two nodes and the heads, once a second.** | Chosen. Its cost does not grow with the cluster. |

Ended jobs go the same way. Each node already hears of each job's end, but nodes on demand vanish with that knowledge, and a head hears of no job.
A killed caller says nothing, so there the nodes note "lost its caller". That note yields to any other, since a node may only have been cut off.
A loop of 300 calls would push every other job out of a list of 200, so calls of one caller, name and outcome share an entry.

## The time left

The caller's estimate goes by the pace so far. For the job that began this, it says 2 s for as long as the slow shot runs.
So once the oldest item has run longer than that estimate, and three times as long as the average, `status` says that the time is unknown, and why.
