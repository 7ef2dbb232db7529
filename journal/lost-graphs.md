# A tensor's graph

**Problem.** `fn` returned a torch loss, and the call gave it back detached. Alone it made `backward()` raise. With a regularisation term added, torch saw a graph,
and the gradient was 0.004 for the loop's 504. `serial_map_reduce` did the same, since the copy that makes a value private detached it.

**Choice.** Unless it is [a sum](#differentiating-a-sum), such a tensor arrives with a graph of one node, a *cut*, whose `backward` raises (`_libraries/autograd`). Its type and value are as before.

| Option | Outcome |
|---|---|
| Refuse a value with a graph | Not built. It would refuse `loss.backward(); return loss, gradient`, which is right. |
| A node that raises, and nothing more | Not enough. `torch.autograd.grad` runs only nodes that lead to the tensors asked about, and the case uses it. |
| A subclass of `Tensor` that taints what is made from it | Not built. It changes the type, and `losses[i] = loss` leaves a plain tensor. |
| Workers walk each graph, and name its leaves | Not built. It costs a walk for each item, and the names mean nothing to a later call or run. |
| The cut leads to every leaf that this process has pickled, and to those in its own value | Chosen. It needs nothing of the job, so it holds for `imap`, `persist` and resumed checkpoints. |
| `serial_map_reduce` keeps the real graph, by `clone()` | Built and undone. With `(loss, image)` as the value, the loss no longer led to the image's copy: 12 for 15. It is kept under `torch.func`, which asks only about its own arguments. |

**Wrong guesses.**
- A cut holds its leaves, so each iteration's loss would have kept every earlier model alive. Leaves that only graphs hold are left out, by their reference counts. The first version compared them with a leaf that a graph held,
  and so dropped a model that only a closure held: through `persist`, 4 for 194. All are now counted while one graph holds them.
- The copy of a leaf is another leaf. `initial=v`, or an `fn` that returns `v`, gave graphs that ended at the copy. An unchanged copy now comes back as the leaf itself, and a graph over copies is cut.
- Forward mode lost its tangents in the same way. A captured dual tensor is now refused, and a copy keeps its tangent.

**JAX** needed nothing. Under `grad`, `jit` and `jacfwd`, a captured tracer or one in an item raised `NotSerializable`. `serial_map_reduce` and a tracer in `initial` gave the loop's gradient.

**Cost.** A value with a graph is no longer flat, so workers add it and not nodes. `serial_map_reduce` keeps the items' graphs alive, as a loop does.
A gradient with respect to a leaf that another call has sent raises needlessly, if the expression also holds a cut. A leaf that only an installed package holds is never pickled, so only `backward()` raises for it.

**Test.** `tests/answers/test_gradients.py`.

## Differentiating a sum

**Problem.** A cut is safe, but users had to move `autograd.grad` into `fn`, and carry the gradient through their own parametrisation by hand.

**Choice.** The call runs as before, and the cuts of a sum are replaced by one node. Its `backward` is a plain job whose items give their gradients, so the tree fixes the bits and every kind of recovery applies.
A scalar's seed is 1, and the sum is scaled afterwards. So once a scalar has been differentiated, the next call of that code can do both in one job with the same bits. If an item's value is then no scalar, the call is made again plainly.

Seconds a step of the Deepwave example, with 8 shots on two workers, four times in turn at a load of 34:

| Form | Median | Worst |
|---|---|---|
| `autograd.grad` inside `fn`, by hand | 1.49 | 1.57 |
| Two passes | 2.97 | 3.51 |
| One pass | 1.50 | 1.54 |

| Question | Options that lost (all reasoned) | Chosen |
|---|---|---|
| Where does the graph wait? | In the workers, it would take every shot's wavefields at once, and be lost with a node. | Nowhere: items are mapped again. |
| Which tensors get gradients? | A dict keyed by each graph's leaves needs no list, but is never flat. | Those that a trial pickling of `fn` meets. It took 5.5 ms for 40 parameters. A bounded walk comes first, so a call with none pays 9 µs, or 55 ms if it captures 300,000 dicts. Without torch it pays nothing. |
| Does the sum depend on another leaf? | Marks on unpickled leaves miss those of a cache or an import. | After an item's graph is dropped, a leaf that is still alive is someone's, and the gradient is refused. One that `fn` made, as for a derivative in space, has gone. |
| A captured tensor that is no leaf | Sent as a leaf, a gradient inside `fn` would silently lack its term. | It arrives with one node that leads to the captured tensors behind it, and raises if `fn` differentiates it. |
| Inputs that change before `backward` | A copy doubles the memory. To compare only the sums misses a changed factor while the loss is 0. | torch's version counters, a digest of `fn` and the items without `.grad`, and the sum's bits for files. One pass needs only the first. |

**Wrong guesses.**
- *A sum's graph is always a cut.* `initial` is added in the caller, so its graph is an addition of two.
- *A cut leads to every leaf in its value.* In `serial_map_reduce` with one item, it led to the original of a leaf that came back as a copy: 2 for 3. It now leads to both.

**Not built.** Other ops need each item's own seed: fetch all values, fold them again in the caller, and zip the seeds with the items. `submit`, tensors in items and second derivatives raise too.
The second job is not checkpointed. Two passes hash the inputs twice more. Nothing was run on a GPU or under faults. The tests are in `tests/answers/test_backward.py`.
