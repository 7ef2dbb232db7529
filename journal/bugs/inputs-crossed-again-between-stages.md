# With a checkpoint, a model could cross the network to a live node twice

- **Found by:** the soak, which saw 11.2 MB of a 5.1 MB model.
- **How it showed:** after a paused caller, a queued stage or a slow save, a node fetched the inputs again.
- **Cause:** a call's pin on its inputs lapsed after 10 s without a stage, since its next stage may wait in the caller behind a job that needs that memory.
- **Fix:** the pin lasts until the call ends. After those 10 s another job may have the memory, and the inputs go to the node's disk, as a silent caller's do.
  Only if the disk refuses them are they dropped, so that the other job does not fail.
- **Cost:** inputs that have gone to disk are read from there for the rest of the call.
- **Later:** a checkpoint is [one job](../sections.md), so the holds and their tests are gone.
