# Items get the real seed

[The first design](lost-graphs.md) gave a scalar a seed of 1 and scaled the sum, so that one pass and two had the same bits whatever came after the call. That assumed a linear backward step.
A hook that clips is not linear, and float16 is not either: [both gave wrong gradients](bugs/gradients-were-scaled-afterwards.md).

| Option | Passes for `loss.backward()` | For `(loss / n).backward()` or `GradScaler` | For `loss.sqrt().backward()` |
|---|---|---|---|
| Always two passes | 2 | 2 | 2 |
| Assume a seed of 1 | 1 | 2, and a wasted gradient | 2, and a wasted gradient |
| Assume the last seed, unless it differed from the one before (chosen) | 1 | 1 | 2 |

The assumed gradient counts only if the seed and the digest of the inputs are equal. It is dropped at its first use, and the node lets go of the inputs when torch frees the graph. Otherwise a list of past losses would hold a model and a gradient for each step.

One pass now hashes the inputs twice. Seconds a step, as medians of nine, for four light items on two workers, in turn at a load of 28:

| Model | Before | After |
|---|---|---|
| 4 kB | 0.045, 0.045, 0.041 | 0.053, 0.048, 0.052 |
| 100 MB | 0.30, 0.28, 0.34 | 0.32, 0.34, 0.34 |

**Reentrant checkpoints** could be differentiated by a plain `backward()` in the worker. In `serial_map_reduce` that would run on into the caller's graph, so they are refused. To refuse by the node's name would miss users' own reversible layers. So every node runs, and a `.grad` that has been filled is the evidence.

**A wrong guess.** Nested sums seemed to need only the removal of a condition. With a captured tensor that is no leaf, the inner sum's node also leads to leaves that it has only so as to refuse them, and the outer sum refused those.

**Later.** [A hook on a shared tensor](bugs/hook-on-a-shared-tensor-ran-for-each-item.md) and [a leaf that only a package holds](bugs/gradient-lacked-a-term-for-a-packages-leaf.md) are refused, and [only a whole pass runs every node](bugs/gradient-runs-steps-that-nobody-asked-for.md).
