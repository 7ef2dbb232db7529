# A gradient lacked the items' term for a leaf that a package holds
- **Found by:** the project's own review of [lost graphs](../lost-graphs.md).
- **How it showed:** `autograd.grad(loss, layers.w)` gave 1 for 7.
- **Cause:** A cut leads to the leaves that the caller has pickled, and torch skips a node that leads to nothing that it is asked about.
- **Fix:** A worker that cuts a graph looks for a leaf that it was not sent and that something else holds. Such a cut leads to one leaf that stands for them all. Once a process has one, each of torch's passes asks about that leaf too, so the cut runs and refuses.
- **Not chosen:** A search of the caller's heap for leaves would come with each value of an `imap`, and miss a leaf that a cache makes after the call. To run every cut would refuse gradients that have nothing to do with it.
- **Cost:** A walk over the graph of each value that has one. It wraps `torch.autograd._engine_run_backward`, which releases before 2.3 lack, so there the term is still missing. A checkpoint needs [version 4](../../docs/checkpoint-format.md#forms-of-version-4) for such a cut.
- **Test:** `tests/answers/test_gradients.py`, `test_nor_for_a_leaf_that_only_a_package_holds`
