# A variable that `fn` set reached only that worker's later items

- **Found by:** the project's own review. The manual listed it as not checked.
- **How it showed:** The result followed the schedule, with no error.
- **Cause:** `os.environ` was no part of the state that a worker watches.
- **Fix:** A variable that the user's code leaves changed is a write, and is put back. Imports, cached functions, libraries and a node's own variables, such as `CUDA_VISIBLE_DEVICES`, are spared. The first version compared with the worker's old value, which an earlier job could have left. It now fetches the caller's.
- **Cost:** It refused an `fn` that sets a variable at its start, and was [narrowed](constant-variable-was-refused.md).
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_write_is_refused_with_its_remedy` ("environment variable")
