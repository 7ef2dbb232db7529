# Old and new workers had different values from a module's top level

- **Found by:** an independent model tester.
- **How it showed:** A module that only `fn` imports read a gain from a variable or a file. The script changed it between two calls, and one node was restarted. Half the items had the old gain and half the new.
- **Cause:** Such a module stays in its worker for later jobs, whatever its import has read.
- **Fix:** [Each import is compared with the first](../modules-that-only-workers-import.md). Three cures had failed:
  - A new import in each job. All items then had the new value, where a loop has the old, and `set_start_method` failed the second time.
  - A new worker after each import that reads. Four jobs at once took 46 s for 11 s.
  - A new worker at a change of jobs, if a variable, file or folder that the import had read was no longer the same. This was taken out after a tester found three new bugs. A running job got two imports' values, `{2: 148, 1: 2}` for `{1: 150}`, when the script edited the file and made any other call. Jobs that wrote to a folder which the import had listed used 21 workers for 1. A second call failed after `os.chdir`.
- **Test:** `tests/usercode/test_workers_own_modules.py::test_a_value_that_changes_between_calls_is_refused`
