# The caller digested its files again for each node
- **Found by:** an independent model tester, at 9f12bb3f (`users_library_is_digested_again_for_each_node`, `large_relative_file_is_digested_again_for_each_node`).
- **How it showed:** With numpy outside `site-packages`, a call on 300 nodes was at 94% after 150 s.
- **Cause:** Each node's question had the caller digest its libraries, or a file, again, under one lock.
- **Fix:** It keeps the libraries' digests until it loads or unloads one, and a file's for each version. No cost was seen.
- **Test:** `tests/nodes/test_questions.py::test_the_caller_digests_*`
