# Missing files under `on_error` piled up images
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `OutOfMemory` for 4,000 shots of 16 MB, of which 80 had no file. With numbers for values, 100 such shots cost the caller 3 s, and 400 cost 32.
- **Cause:** An item whose error is retried left its node, so the spans around the hole could not merge until the round. Every status listed those pieces.
- **Fix:** Once one item is at fault for a kind of error, [later ones stay, and get second opinions](../missing-files.md). Items that crash still move.
- **Cost:** A job's first few bad items still leave a dozen partials each. A repair calls `fn` again for those after the first 32.
- **Test:** `tests/usercode/test_bad_items.py::test_many_missing_files_leave_few_partials`, and `test_only_the_first_items_with_a_retried_error_leave_their_nodes` in the simulator.
