# A machine's SIGTERM that reached `fn`'s program first was blamed on the item
- **Found by:** an independent model tester (`sigterm_reaches_fns_program_first`).
- **How it showed:** 10 for 12 with `on_error`, and `CalledProcessError` beside a healthy node without.
- **Cause:** A failure was excused only if the node had already heard its own SIGTERM.
- **Fix:** A worker that has had a child process in the task waits a quarter of a second before it tells of a failure.
- **Cost:** That wait, for each such task. Signals that are further apart still count against the item.
- **Test:** `tests/nodes/test_leaving.py::test_a_program_that_dies_of_sigterm_just_before_its_node_has_it_fails_no_item`
