# A sum inside torch's checkpoint failed from the second step on
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `CheckpointError`.
- **Cause:** One pass saved its gradients too, and the recomputation took two passes.
- **Fix:** Both save the same tensors. The gradients of one pass wait beside the node until their first use.
- **Cost:** None.
- **Test:** `tests/answers/test_gradient_programs.py`, `is_inside_a_checkpoint`
