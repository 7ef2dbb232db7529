# A lone job counts as lone, and a sound relay is acquitted

## Problem

A node tells the driver how many cores a job would get. The share was computed through weights of `1 / nodes`, and came out as 31.999… of 32 at 227 of the first 2,000 cluster sizes, among them 20, 40, 270 and 300.
The driver then took every node for shared. It blames no link of a shared node, since other jobs may be filling it, and it steals less.

## Whole cores

The share is now divided first, and the product is rounded to nine places.

| One link is ten times slower, among 20 nodes | Before | Now |
|---|---|---|
| Real nodes: when the median one has the model | 34.3 s | 8.5 s |
| The simulator: nodes that have it after 20 s | 15 | 19 |

It also doubled one simulated job's pieces, since nodes steal as they were meant to. The main job has not been timed again on 300 machines.

## Acquittal

The rounding had hidden a second fault at just those sizes. A node that is judged slow hangs on to the trees as a third or fourth child. If it is in fact sound, it takes a full share of its source's link, and slows all below.
On 21 real nodes, losing four made sound ones be judged slow, and the broadcast took 21.8 s for 14.7.

So an accused node is measured again, and gets its role back if it keeps up in either tree. That happens once, so a link that comes and goes cannot keep the trees changing.

| 299 simulated nodes, 14 lost: the last node's seconds | Before | After |
|---|---|---|
| Two sound nodes are judged slow; acquittal | 17.7 | 13.5 |
| Rejected: move only the orphans of lost relays | 13.5 | 26.5 |

Moving orphans up is worse because relays have no spare bandwidth. Real runs with the acquittal were too noisy to judge.

## Tests

`test_a_lone_job_has_all_of_a_nodes_cores_at_every_size_of_a_cluster` tries every size up to 2,000. `tests/core/test_stories.py` has the slow link on 20 nodes, and the acquittal.
