# A shutdown made `on_error` replace sound items

- **Found by:** an independent model tester, at b040fc4 (`sigterm_to_all_drops_a_sound_item`).
- **How it showed:** 30 for 32, when SIGTERM ended a program that `fn` was running but not the worker.
- **Cause:** only a worker's death was excused on a node that had SIGTERM, and not an exception.
- **Fix:** there, a map that raises or has a stand-in counts as interrupted.
- **Cost:** a bad item on such a node is judged by another.
- **Test:** `tests/nodes/test_leaving.py::test_an_item_that_fails_once_its_node_has_sigterm_is_mapped_elsewhere`
