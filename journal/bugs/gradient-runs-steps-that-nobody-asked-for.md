# A gradient ran steps that nobody asked for
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **How it showed:** `autograd.grad` raised for a tensor that `fn` had changed in place, though it leads only to a leaf of `fn`'s own. At 9f12bb3f it gave the loop's value.
- **Cause:** An item's backward pass [ran for all its leaves](../real-seeds.md). A loop's `backward()` would raise too, but its `autograd.grad` does not.
- **Fix:** Items are asked what the caller's pass asks of the sum's node. The node has one more leaf, which only a whole pass wants, and only then does every step run. One pass assumes the last question as it does the last seed.
- **Not chosen:** `_is_checkpoint_valid()` also tells a whole pass, but is false inside a nested sum, where a reentrant checkpoint would then lose its term.
- **Cost:** A loop that asks about other tensors in each step takes two passes.
- **Test:** `tests/answers/test_gradient_programs.py`: `asks_about_only_some_leaves`, `asks_about_another_leaf_each_time`, `reenters_in_a_nested_sum`
