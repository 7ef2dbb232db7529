# A call under `no_grad` refused a tensor that has a graph
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `NotSerializable`, for the model that the last call had taken.
- **Cause:** Only a call that records marked its tensors as travelling.
- **Fix:** `map_reduce` marks them under `no_grad` too.
- **Cost:** Such a call searches `fn`'s nearest 20,000 objects, as others do.
- **Test:** `tests/answers/test_gradient_programs.py`, `only_looks_at_a_model_with_a_graph`
