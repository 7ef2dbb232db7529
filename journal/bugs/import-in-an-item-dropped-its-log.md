# An import in an item dropped the item's log

- **Found by:** an independent model tester (`import_in_an_item_drops_its_log`). b040fc4 does not have it.
- **How it showed:** `fn` opened a log with `"w"` and then unpickled an object of a new module. The log ended there.
- **Cause:** After an import, every such handler was left to the caller, which does not have an item's.
- **Fix:** Once the job has loaded, only the handlers that the import itself has added are dropped.
- **Cost:** None.
- **Test:** `tests/usercode/test_imports_and_files.py::test_an_import_in_an_item_leaves_the_items_log_alone`
