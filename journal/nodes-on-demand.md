# Nodes on demand

## Problem

A group's cluster had to hold its machines all day, or each script had to queue for its own. Nodes with a time limit had to be replaced by hand.
`from_dask` raised `ClusterUnreachable` on an adaptive cluster that had shrunk to nothing, and never used a worker that came later.

## Slurm

The adapter is an ordinary caller beside the head, and keeps no state that `squeue` and `status` cannot give it again. Its decisions are in `_core/adapting`.

| Question | Choice | What was weighed against it |
|---|---|---|
| How many | Nodes in use, plus unbegun items over a node's slots, at most doubling each second. On virtual time 300 are up within 20 s, and a call of 2 s adds 3. | Dask's target duration needs an item's time, which is known only after one wait in the queue. With no ramp, a million trivial items would submit 300 jobs. |
| Which are idle | Those with no running item and no result of a running job | Draining in a job's tail would send 299 partials to the node with the last shot. The price is that they idle through that tail. |
| When to give up a place in the queue | When a node is idle, or after 30 s with no call | When demand falls: it does so in each call's tail, and a loop would never reach the front. |
| Time limits | The successor first. On a full cluster, half the nodes at a time. | Nodes that began together and drain together wait for heirs that cannot start. `--signal` may come 60 s early by the manual, and gives items only SIGTERM's 10 s. |
| No job left behind | A node leaves after 30 s with no head and no job | The pipe that ties other nodes to their launcher does not pass through `sbatch`, and would end running jobs. |
| The key | The key file in the shared home | Slurm stores both a job's script and its environment. |

On the real Slurm 22.05, with both machines taken and a limit of one minute, both first nodes ended as COMPLETED and no item was mapped twice.
On virtual time, 20 nodes never fall below 20 when there is room, nor below 10 when there is none.

**A wrong guess:** that a doubling pause was enough for jobs that fail. The ramp went on during each try, so 3,472 jobs were submitted in a simulated hour. After a failure it now tries two at a time,
or as many as have joined. One alone might always get the same bad machine.

From Slurm's manuals and source: `squeue` hides jobs by `SQUEUE_*` and in hidden partitions, `scancel` obeys `SCANCEL_*`, and `sbatch` always passes `SLURM_*` on, so an outer job's memory would have passed for the node's.
We first read `%L`, but it prints `INVALID` both below zero and above a year. The time left is now `%l` less `%M`. The manual warns against polling, so `squeue` runs every 10 s, or when a node comes or goes, and never with no job.
`--clusters` is refused because it needs an accounting server, which the tests lack.

## Dask

Dask sizes a cluster by its tasks, and `adaptive_target` counts those that no worker can run. So each wanted core is a task that asks for a resource which no worker has.
Tasks that return would teach Dask that they take no time, and ones that block would take the threads that `workers=` leaves to others. Calling `scale` needs the cluster's object, and fights its `adapt`. These three were not built.
A local cluster grows from no worker to its maximum of three within one call, and shrinks after `close`. It does not shrink between calls, since the nodes hold their threads.

## The waits of `up --adapt`

| When | It |
|---|---|
| A node has 10 minutes left, or half of a limit under 20 | Asks for its successor, beyond MAX if need be, and drains it once that has joined |
| No successor has started in half of that time | Drains up to half of the running nodes to make room. The others keep their work. |
| A Slurm job ends before its node joins | Shows its last lines, and tries again after 5 s, doubling to 5 minutes |
| A Slurm job is suspended or held, or its node is silent for 30 s | Asks for another. Up to MAX such jobs do not count towards MAX. |
| A node [cannot serve](../docs/nodes-that-differ.md) any call whose items wait | Asks for another in the same way, and drains it after 30 s |
| A node that has started is silent for 5 minutes | Cancels its job |
| A Slurm command fails, or takes 2 minutes | Says so, and tries again |
