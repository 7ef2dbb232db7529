# A torch loss failed a stored gradient

Found by an independent model tester at 90993cce. `(loss.detach(), model.grad)` with `out=(None, target)` failed after the whole map. So did a stored tensor with a NaN, or a complex, boolean or half one.

**Cause.** A tensor with no axes is a flat array, which the survey of boxes could not take. The last step asked whether a tensor can be striped, and not whether it is an array.

**Fix.** Such a tensor has one box. Any tensor with one of numpy's dtypes can be stored. Making it not flat, as numpy's is, would have sent the whole gradient through the caller.

**Test.** `test_any_tensor_is_stored_beside_a_loss_with_no_axes`, in `tests/storage/test_every_target.py`.

**Cost.** None.
