# `torch.func.grad` failed in workers

- **Found by:** an independent model tester (`torch_func_grad_fails_in_workers`).
- **How it showed:** "Cannot access data pointer of Tensor that doesn't have storage". b040fc4 passed.
- **Cause:** It imports inside its transform, and the import hook read torch's generator through a tensor that the transform had wrapped.
- **Fix:** The state is read with transforms and modes turned off.
- **Attempts that failed:** None.
- **Cost:** None.
- **Test:** `tests/answers/test_writes_are_refused.py::test_libraries_lazy_fields_are_no_writes[torch]`
