# A global with no pickle can differ between workers' imports

- **Found by:** the project's own review (`tests/known_bugs/code/unpicklable_global_differs_between_imports.py`).
- **How it showed:** A module that only workers import filled a database in memory from a variable. Two calls gave 1 and 2, where a loop gives 1 twice. SuperLU's factors did the same.
- **Cause:** Such a value is compared by its type alone.
- **Fix:** None. Importing the module in the script avoids it.

**Attempt.** Each part with no pickle got a digest that nothing equals. That failed `test_ordinary_globals_are_the_same_in_each_import`, whose module has a lock and an open file.
Python cannot read what such an object keeps in C, so an equal one and a different one look alike.

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
