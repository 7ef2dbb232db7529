# A relative path was silently missing where no node had the folder

- **Found by:** the project's own review, [of kinds of nodes](../kinds-of-nodes.md).
- **How it showed:** `os.path.exists` was false in `fn`, and true in the script.
- **Cause:** Workers ran in a temporary folder.
- **Fix:** Since 2e257990 such a look raises `EnvironmentMismatch`, which names the folder.
- **Cost:** Not recorded.
- **Test:** `tests/usercode/test_kinds_of_nodes.py::test_where_no_node_has_the_folder_a_look_for_a_relative_path_names_it`
