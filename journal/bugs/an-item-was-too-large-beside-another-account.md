# An item was called too large beside another account's inputs
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** Two jobs that each fit alone both raised `OutOfMemory`.
- **Cause:** A try counted as having had the whole node if no other account ran a task.
- **Fix:** A last try waits until the other accounts have moved all that they can to disk, and the nodes of those with no caller have ended.
- **Not done:** The 96 MiB of each connected account's node still count, and so does what a full disk refuses.
- **Cost:** An item that fits nowhere holds up other accounts' new tasks, and sends their inputs to disk, before it fails.
- **Test:** `tests/core/test_allowances.py::test_an_item_is_too_large_only_once_other_accounts_have_made_way`
