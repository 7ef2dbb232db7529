# A node with no workers

## Problem

Any node could keep the list of members, but each was also a worker's machine, and so came and went. When all had been replaced, the new ones had nobody to join,
and after a minute the job raised `NoNodesLeft`. `--workers 0` was refused.

## Choices

- **A head is in no job.** The other way was a member with no slots, which every rule that picks, probes or blames a node would have had to skip. The driver keeps heads apart from `by_node`,
  and the coordinator gains one flag, which stops its clocks towards `NoNodesLeft`. A head's loss is then no event of any job.
- **It is the usual daemon.** A separate program would have repeated the listener, the membership and the finding of its own address.
- **A job is packed before any node exists.** Waiting for the first node and then packing as usual is simpler. But `submit` would block for as long as Slurm's queue, and
  inputs that are too large would be refused only after that wait. Pages, chunks and the heartbeat are fixed at packing, so a job laid out for no node would report every 0.15 s from 300,
  in pages made for one worker. The head therefore tells the sizes that it has seen and the most nodes that it has had or may get, and jobs are laid out for those.
- **An unknown memory is taken to be the caller's.** It had been "unlimited", under which `submit` would copy a memory map of any size. A blocking call that has a map waits for a node, to ask whether it has the file.
- **Callers tell the head their calls** each second. A waiting job is on no node, so `status`, `cancel` and the [adapter](nodes-on-demand.md) could not otherwise see it. Nor could they see one that is queued in its caller.

## Not done

A head forgets the sizes when it restarts. While small nodes are up, a job that fits only a larger one that the head has seen is refused, and does not wait.
