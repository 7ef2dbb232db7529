# A tensor's graph

**Problem.** `fn` returned a torch loss, and the call gave it back detached. Alone it made `backward()` raise. With a regularisation term added, torch saw a graph,
and the gradient was 0.004 for the loop's 504. `serial_map_reduce` did the same, since the copy that makes a value private detached it.

**Choice.** Such a tensor arrives with a graph of one node, a *cut*, whose `backward` raises (`_libraries/autograd`). Its type and value are as before.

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
