# JAX took a script's registered class for a leaf

- **Found by:** a model, from a tester's lead.
- **How it showed:** `jax.tree.leaves` gave 4 leaves in all for the loop's 8, with no error.
- **Cause:** A worker makes a script's class again, and nothing registered that with JAX.
- **Fix:** After `setup`, a worker registers a dataclass, a static class or one with `tree_unflatten` as the caller did (`_libraries/pytrees`). JAX would keep other functions beyond their job, so flattening such a class raises `NotSerializable`.
- **Cost:** Workers of a job that holds such a class import JAX.
- **Test:** `tests/answers/test_state_of_libraries.py`, "script's classes that JAX knows"

JAX refuses a second registration. So if the job's code outside `setup` names one of its `register_` functions, as a cached function may, all classes are left to that code.
