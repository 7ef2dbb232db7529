# Workers' questions to the caller

## The question for separate machines

On one machine, a node's questions no longer grow with its workers or tasks, but for each worker's first cached call with arguments of its own.
Is that enough for a cached function, live values and a checkpoint to take at most twice a plain call on 300 nodes? Only that many nodes fill the caller's loop.
