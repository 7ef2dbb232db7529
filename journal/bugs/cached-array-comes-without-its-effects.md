# A cached array comes without what its call did to a library

- **Found by:** the project's own review (`tests/known_bugs/code/cached_array_comes_without_its_calls_effect.py`).
- **How it showed:** A cached loader registered a suffix with `mimetypes` and returned an array. The job gave 0 for 8.
- **Cause:** [Such an entry travels as data](../cached-functions.md), and no worker makes the call. Data that the script itself puts into a library is lost in the same way.
- **Fix:** None. `setup=` must repeat it.

| Attempt | Outcome |
|---|---|
| Workers repeat these calls as they do all others | The script gave 8. But three right programs of four raised `ImpureFunction`: a model that the script had edited, one from an unseeded generator, and a loader that saves a file. With a model of 200 MB, a worker's peak memory went from 43 MB to 459 MB, against the promise of one copy a node. |
| Compare libraries' globals with a new process's, and refuse a difference | Over 600 differed in seven libraries that had only been read, most through a shared random generator. Among the others were `re._cache`, sympy's sieve, and `mimetypes._db`, the very table that the loader changes. A read fills it, so a difference does not show a change. |

To repeat the call and ignore its failures was not built. It has the same cost in memory, and loses the effect silently whenever a node lacks the loader's file.

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
