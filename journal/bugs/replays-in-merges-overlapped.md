# An item ran on two healthy nodes at once
- **Found by:** the soak, and independent model testers at b040fc4 (`probe_overlaps_check_of_fn`, `replanned_merge_overlaps`).
- **How it showed:** with an unlisted work array, item 0 held its file lock on one node while another began it, when an item crashed workers or a third node left.
- **Cause:** the check of `fn` mapped items again inside merges and other items' tasks, where the driver did not count them as running.
- **Fix:** those replays are gone. A worker repeats only the items of the task that it is running, and only once the job is sure to fail.
- **Cost:** none beyond [the refusal of writes](sampled-check-missed-dependent-items.md).
- **Test:** `tests/answers/test_writes_are_refused.py::test_only_the_writing_task_is_repeated`

`replanned_merge_overlaps` now raises `KeyError`, as it does at f0e4781 and as its loop would. It labels attempts by a variable that only its nodes have, and [such a one is absent](variable-had-the-nodes-value.md):
with the node's value, an `fn` that catches the `KeyError` would answer wrongly. With the changelog's remedy, `os.environ.copy()[...]`, it finds no overlap in 15 calls.
