# Restarts took their own traces for changes

Found by an independent model tester. The first two came with other fixes, and the third is in 90993cce too.

| How it showed | Cause | Fix |
|---|---|---|
| Items wrote outputs with `shutil.copy2`. A restart on another machine raised `InputChanged` at its end. | The task's `utime` after its `close` was blamed on a paused worker. | New times are the task's own if the bytes are those that it closed. |
| After a kill while `out=` wrote to a map, items that list its folder started afresh. | The mark beside the map was in the listing. | Listings leave marks out, as they do `__pycache__`. |
| Nothing resumed if a link led to `$TMPDIR`. | The node's random folder was exempt only as spelt. | Its real path is exempt too. |

- **Cost.** An output that another job's worker may still hold is read once more at each `close`, and again if its times then change. Not measured.
- **Limit.** One that the task had open for reading too is not digested, so to set its times still stops such a restart.
- **Tests.** The last of `tests/checkpoints/test_other_runs.py`, and the last two of `test_needless_stops.py` there.
