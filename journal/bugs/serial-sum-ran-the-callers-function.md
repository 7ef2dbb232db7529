# A serial sum ran a `Function` of the caller's graph for each item
- **Found by:** a comparison of further programs with the loop, after [the change of seeds](../real-seeds.md).
- **How it showed:** 122.5 for 114.5 from `serial_map_reduce`, when `fn` captured both `w` and `Regularize.apply(w)`, whose `backward` adds a term.
- **Cause:** torch runs the nodes between two tensors that it is asked about. They got no seed, but a `Function` is then given zeros.
- **Fix:** What such a node gives for no seed is dropped.
- **Cost:** None.
- **Open:** A hook on an uncaptured tensor between the two is called with None, which most hooks raise at. A cluster is not affected.
- **Test:** `tests/answers/test_gradient_programs.py`, `has_a_step_between_its_tensors`
