# Drawing changed what the job reads, unnoticed

- **Found by:** an independent model tester, at b040fc4 (`generator_sets_a_global_that_an_items_method_reads`, `generator_changes_the_folder_or_a_variable`, `refilled_file_gives_last_item_only`).
- **How it showed:** Every item got the last frequency, the last folder, or the last content of a rewritten file.
- **Cause:** Only the variables that `fn` and `op` reach were watched, and a large read-only map was taken not to change.
- **Fix:** `_call/surroundings` also watches the globals of the items' own code, the settings, the environment, and the files of large maps. A global that only uncalled methods name does not count.
- **Cost:** A generator that yields under another setting than it ends with is refused, even if `fn` does not read that setting.
- **Test:** `tests/answers/test_drawing.py::test_what_no_copy_can_restore_is_refused`, `tests/answers/test_drawing.py::test_only_what_has_changed_is_restored`
- **Found later:** a variable of the items' code that had the name of one of `fn`'s was taken for a change (`generator_of_attrs_objects_is_refused`). The name's mark is now renewed if its earlier variables are unchanged. Test: `tests/usercode/test_needless_refusals.py`.
