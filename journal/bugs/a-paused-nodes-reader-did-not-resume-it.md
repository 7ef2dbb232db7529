# A test's reader did not resume its paused node

- **Found by:** a run of the changed tests under load.
- **How it showed:** `test_what_a_silent_node_has_read_of_such_a_file_does_not_count` timed out once. Its item pauses its own node, reads a file and resumes the node. The node's log shows that it never ran again.
- **Cause:** unknown, and a fault of the product is not ruled out. It did not come back in 200 runs. One guess is that the node had stopped the worker for a moment, just as it was paused.
- **Fix:** none. If the node is still paused after 20 s, the test ends as an expected failure, with the worker's state. We first had it resume the node and go on, but a second reader found that it could then pass without its fault.
