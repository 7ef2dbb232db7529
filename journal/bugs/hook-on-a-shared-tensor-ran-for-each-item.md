# A hook on a tensor that items share ran for each item
- **Found by:** the project's own review of gradients.
- **How it showed:** A cached velocity had a hook that clips. Its gradient was 4 for the loop's 1.
- **Cause:** A loop takes a shared step once, with the sum of the items' seeds. Here each item takes it, which is the same only if it is linear.
- **Fix:** A step of the user's, which is a tensor's hook or a `Function`, gets a mark. If a second graph has a marked step, the gradient is refused. If a mark outlives its item's graph, `fn` is called once more, so that a worker with one item finds it too.
- **Not chosen:** To refuse every shared node would refuse autocast's cached weights. To refuse a step that merely outlives its graph would refuse a `Function` that leaks its output. A trial for linearity passes a clip at any bound that it does not reach.
- **Cost:** `Tensor.register_hook` is wrapped in workers and for a serial call, since a node does not show its tensors' hooks. A shared `Function` is refused even if it is linear. An `fn` whose graphs leak runs twice for each gradient.
- **Left:** A hook that is put on the node itself, by `grad_fn.register_hook`. To ask every node for those would cost about as much as its step.
- **Test:** `tests/answers/test_gradient_programs.py`: `hooks_a_shared_tensor`, `shares_a_step_between_two_items`, `shares_a_tensor_and_leaks_a_step`
