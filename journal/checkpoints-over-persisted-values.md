# What stands for a persisted value in a checkpoint

**Problem.** `checkpoint=` refused a `Persisted`, which shut out least-squares migration. The values are too large to save, and a restart makes them again anyway. It has to know that they are the same.

| Option | Plain values | Live values |
|---|---|---|
| Trace every `persist`, and compare its inputs | Every caller would pay for the tracer, since nobody knows that a checkpoint will follow. | They have a tracer, but it leaves out `/etc`, `/usr` and the network. |
| Compare the values' digests | **Chosen.** They exist for repairs, and need no evidence at all. | They have none. |
| Compare the recipe, and build again in the checkpoint's own watched workers | | **Chosen.** The files then count as the call's own. |

**Two things made a digest differ from run to run.** Large arrays were hashed by GMAC under a random key for each call. The key is now fixed: the bound of 2⁻¹⁰⁵ holds for values that do not depend on it, but somebody who writes a job's input files could now make two that collide. And a class of the script's was pickled as its address. It now counts by its name, and its code is a fact of the job. Two classes of one name, or any other object that has only an address, make the call start afresh. Leaving addresses out was rejected: two sentinels have the same state, so a swap would go unseen.

**Workers.** A checkpointed call kept the last one's workers only if it ran the same code, so modelling and migrating in turn would have built every operator anew each time. Calls over the same live values now share workers. With eight factors of 0.3 s on two workers, the first call took 2.5 s and the next three 0.2 s each. A replay took 0.05 to 0.12 s a call. Two such calls at once take 4 to 6 s, since a watched worker serves one call at a time.

## Libraries' values

Sparse matrices, frames and xarray's arrays could each have had a form of their own, by their public parts. That is some ten kinds of column for pandas alone, and it loses the layout of blocks, which the bits of a sum can follow. They are saved by the reduction that already brings them from a worker, with a list of the classes and functions that a file may name. The price is that such a save opens only where the library's pickle would, and only from a trusted file. The forms are version 3, so other values still open in earlier releases.
