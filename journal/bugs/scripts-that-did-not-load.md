# Three kinds of script did not load, or were refused at submit

- **Found by:** an independent model tester, also at b040fc4.
- **How it showed:** A numba kernel with a signature lacked `np`. A class with a `cachetools.cachedmethod` raised `KeyError`. `frame.query("cluster > 0")` was refused for the global `cluster`.
- **Cause:** A script's global came with the first function to name it, which was still loading. cachetools looks its descriptor up in a class that has no members yet. Each word of an expression counted as a global.
- **Fix:** A kernel's globals are set before it is built. The descriptor travels by value with its class. A word's global that cannot be pickled is left until a worker asks for it.
- **Cost:** A global that only an expression names is pickled once more, as a trial.
- **Test:** rows of `tests/answers/test_libraries_look_ups.py` and `test_state_of_classes.py`
