# Under `ulimit -n`, idle connections left no room for a worker
- **Found by:** the project's own review (K21).
- **How it showed:** Jobs failed for two minutes. With a limit of 32, a job also started again, since its node seemed to have lost the working folder.
- **Cause:** Nothing closed idle connections early. And a folder that could not be opened counted as missing, whatever the error.
- **Fix:** When a job's last worker is refused, the node closes all its idle connections, dialled or accepted. With no descriptor left, it asks only whether the folder is one.
- **Cost:** A peer's next transfer on such a connection fails once.
- **Test:** `tests/nodes/test_limits.py::test_idle_connections_make_room_for_a_worker` and `test_a_node_with_no_descriptor_left_still_has_its_folder`
