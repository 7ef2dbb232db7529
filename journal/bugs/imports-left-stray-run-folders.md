# Workers' imports leave stray run folders

A known issue at 90993cce, and still open: `tests/known_bugs/files/import_makes_stray_run_folders.py`. A module that numbers its run's folder makes one more in each worker, so the newest is empty.

**Tried and undone.** In 621510fe a worker removed a folder that its import had made, if that held no file and the globals that named it named another in the caller.
An independent model tester showed two worse bugs. A log sink that still named the folder lost every row. And a folder named by the clock vanished under another worker's import, which failed the job. A worker cannot know who else holds the name.

To skip the `mkdir` would fail an import that goes on to write there.
