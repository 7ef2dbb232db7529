# Checkpoints, losses and 1,000 nodes at full size

## The questions

One machine cannot hold 2 GB for each of 300 nodes, or give each a link. So these need separate machines, before and after the work on speed:

1. Where does the main job's time go when it is healthy, with a checkpoint, and with 30 machines lost?
2. What fills the caller's loop on 1,000 real nodes? Fake ones gave half of the cost.
3. Do a plain call and a stream end there while a machine is paused every 8 s?
4. Which kinds of call take over twice a plain one on 300 nodes of 32 workers, and why?
