# `treefold up` printed the cluster key

- **Found by:** an independent model tester, at b040fc4 (`key_in_last_words`).
- **How it showed:** a host's `.bashrc` ran another shell, which took the key for a command and echoed it.
- **Cause:** the launcher wrote the key before the node had said anything, and relayed all output as it was.
- **Fix:** the node asks for the key, and the launcher blanks it in every line that it hears.
- **Cost:** one more round trip at a node's start. A launcher cannot start a node of an earlier release, which never asks; such a node could not run its jobs
  anyway.
- **Test:** `tests/launch/test_key_file.py::test_a_command_that_is_no_node_is_not_given_the_key`, `test_the_key_is_blanked_in_what_a_node_prints`
