# With a checkpoint, a stuck item waited ten minutes or for ever, and a node that hangs held up every save

- **Found by:** an independent model tester, at b040fc4 (`stuck_last_item_waits`).
- **How it showed:** the last of 17 items hung, and was not stopped in 120 s. Without `checkpoint=` the job ended in 32 s. An item that spun in a stage of 8 was never stopped.
- **Cause:** a stage knew only its own items' times and its own count of finished items. It also ended before it had proved a node sick, and the next began with no record.
- **Fix:** the call's history has the longest item and task, the items mapped and left, and the nodes that were set aside. A node is also set aside once it has mapped nothing
  in three stages in a row in which its items succeeded elsewhere. Later stages recall it if they must, as a plain job does.
- **Cost:** none known.
- **Test:** `tests/checkpoints/test_stalls.py`
