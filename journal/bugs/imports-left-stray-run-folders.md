# Workers' imports left stray run folders

A known issue at 90993cce. A module that numbered its run's folder made one more in each worker, so the newest was empty.

**Fix.** Once the job has loaded, a worker removes a folder that its import made, if that holds no file and the globals that named it name another beside it in the caller.
To skip the `mkdir` would fail an import that goes on to write there. To remove every new empty folder would take away those that `fn` needs on a node's own disk.

**Still open.** A folder stays if the import wrote a file there, or no global of that module names it.

**Test.** `tests/usercode/test_run_folders.py`.

**Cost.** A question to the caller for each such folder.
