# A job's only worker made up a name, and the script another

- **Found by:** the project's own review.
- **How it showed:** A cached `uuid4().hex` had one value in the items and another in the script afterwards.
- **Cause:** Values are compared among workers, and with the caller's if it has one. Only a call that made an empty folder ran twice.
- **Fix:** So does a cache's first call that draws from `os.urandom`, as `uuid4`, `secrets` and `default_rng()` do, if its value is plain data of at most 1 MiB. A difference raises `ImpureFunction`.
- **Cost:** Such a call runs twice in each worker. One that makes up a value is now refused on one worker, as it was on two.
- **Test:** `tests/usercode/test_cached_calls.py::test_nor_a_value_from_the_systems_entropy`

**Still open:** a name from the clock or the process id (`tests/known_bugs/code/lone_worker_makes_up_a_name.py`). A second run gives the same id, and nearly always the same second, as a second worker does.
The script's own call comes after the job has returned, so only an entry put into its cache could mend it. That entry would then be repeated by the next call, and refuse every cached function that [follows each call's model](../cached-functions.md#what-only-workers-have-cached).

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
