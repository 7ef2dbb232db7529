# A second call had two copies of a module

- **Found by:** an independent model tester.
- **How it showed:** `fn` imported `survey`, which imports `waves`, which imports the script's `config`. Three equal calls gave 10, 0 and 10, since enums compared unequal. After a node's restart, items had two values of a gain.
- **Cause:** A module that only workers import belongs to the job if it imports one of the caller's. One that imported such a module in turn stayed for later jobs, with references to the dropped copy.
- **Fix:** A module also belongs to the job if it imports, or lies in, one that does. If a second import raises, as `set_start_method` does, a new worker takes the task, even if the error was caught. A value that a top level takes from [a variable or a file](new-worker-imported-another-value.md) is still open.
- **Cost:** Each job imports those modules anew. The items of a task that goes to a new worker [run twice](../open-bugs.md).
- **Test:** `tests/usercode/test_modules.py::test_each_call_has_one_copy_of_modules_that_only_workers_import`
