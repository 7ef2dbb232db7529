# A verdict came during an outage
- **Found by:** independent model testers, at b040fc4 (`short_outage_ends_the_job`, `outage_defeats_on_error`).
- **How it showed:** a file system that was away for 5 s ended a job within a second. A bad item's error ended a job with `on_error` when all its nodes paused or restarted.
- **Cause:** with no node that was not failing, or none present, the driver gave up after one last try.
- **Fix:** with no node present there is no verdict. Once `fn` has returned in a job, an item is at fault only on nodes where `fn` returns afterwards, for which an idle node maps a sound item again. While that fails too, the job goes on trying for a minute.
- **Cost:** an error from a bad item may come one item's time later, and one from a lasting outage a minute later.
- **Test:** `tests/usercode/test_blame.py::test_an_outage_on_every_node_is_waited_out`
