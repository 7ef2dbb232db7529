# An `fn` that set a constant variable was refused

- **Found by:** an independent model tester.
- **How it showed:** `ImpureFunction` for `seed_everything()`, `os.environ.setdefault`, or a variable set before each program.
- **Cause:** [An earlier fix](variable-left-in-os-environ.md) refused whatever a task left in `os.environ`.
- **Fix:** A worker notes which variables an item reads, lists or gives to a program before it sets them. It refuses one only if items leave different values, or if an item relies on another's unconditional write. To take a guarded value back, to see what another item would set, [lost data](guarded-block-ran-twice.md). Variables are put back between tasks, so no other job has them.
  The caller also compares workers' first values of a variable that it lacks, unless they name the worker's own process or folder. Of one that the caller has, as `PATH`, it compares what is added to the caller's value.
- **Cost:** If that value is replaced, a difference that only shows between workers is missed, which the wider rule refused. Each item takes one more call.
- **Test:** `tests/answers/test_writes_are_refused.py::test_a_variable_that_every_item_sets_needs_no_option` and `test_a_variable_that_follows_the_schedule_is_refused`
