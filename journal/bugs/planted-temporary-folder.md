# Another account could read workers' files, and make a node delete its user's

- **Found by:** an independent model tester, at b040fc4 (`planted_temp_folder`).
- **How it showed:** after a cleaner had removed the node's empty folder, a second account made one of that name. It read 4 of 4 files, and had 3 of 3 private
  files deleted.
- **Cause:** workers adopted whatever had the name, and the sweep emptied any absolute path that a record there named.
- **Fix:** before each task a worker checks the owner and mode of the node's folder, and otherwise makes a new one. The sweep opens it without following links,
  checks it likewise, and deletes only beneath that descriptor. Records hold no paths.
- **Cost:** an `lstat` and a `mkdir` a task. A folder that a worker had to make for itself is not swept, nor is one on a file system that keeps no owner or
  mode.
- **Test:** `tests/nodes/test_temporary_files.py::test_a_folder_that_has_taken_the_name_of_the_nodes_is_neither_used_nor_swept`
