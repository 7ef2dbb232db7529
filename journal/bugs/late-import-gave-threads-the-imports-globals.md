# A late import gave `fn`'s threads the import's globals

- **Found by:** an independent model tester.
- **How it showed:** `fn` read ahead in a `ThreadPool` while it loaded a module by name or from a pickle. The first call gave about 450 for 800, with no error.
- **Cause:** For an import, a worker takes the job's globals out, unless other threads need them. Daemon threads did not count, and none did while a later part of the job was loading.
- **Fix:** Once the job has loaded, every thread counts but treefold's own and tqdm's monitor. That alone broke a module that registers its class, since it fetched the caller's registry, which holds that class. So an import now finds its own values of the globals that the job does not hold, also by `import *`.
- **Cost:** While such a thread lives, even an idle one, a late import that rebinds another module's global, or changes one that the job holds, raises `ImpureFunction`.
- **Test:** `tests/answers/test_late_imports.py`
