# A test's reader did not resume its paused node

- **Found by:** a run of the changed tests under load.
- **How it showed:** `test_what_a_silent_node_has_read_of_such_a_file_does_not_count` timed out once. Its item pauses its own node, reads a file and resumes the node. The node's log shows that it never ran again.
- **Cause:** unknown. It did not come back in 200 runs. The worker may have needed its node, or have been ended, and the manual allows either.
- **Fix:** none in the product. After 20 s the test resumes the node itself. Its check of the answer is as it was, and an error in the reader would now fail the job visibly.
