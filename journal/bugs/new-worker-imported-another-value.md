# Old and new workers had different values from a module's top level

- **Found by:** an independent model tester.
- **How it showed:** A module that only `fn` imports read a gain from a variable or a file. The script changed it between two calls, and one node was restarted. Half the items had the old gain and half the new.
- **Cause:** Such a module stays in its worker for later jobs, whatever its import has read.
- **Fix:** A worker notes the variables, files and folders that the import reads. When it turns to another job it compares them, and gives way to a new worker if one has changed. So each call has what an import in the caller would give at that time. To replace the worker after every such read was tried: jobs that ran at once got a new worker for nearly each item. Reads that Python does not tell of [are still open](../open-bugs.md).
- **Cost:** One `stat` for each such file at each change of jobs, and new workers after a change. A script that relied on the first call's value now gets the present one.
- **Test:** `tests/usercode/test_workers_own_modules.py`
