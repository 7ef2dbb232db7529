# The walk over the libraries' objects took memory that the node did not count

- **Found by:** CI.
- **How it showed:** A node of 16 workers with 1,000 MB peaked at 950 to 1,107 MB in 6 runs. Before there was a walk, it peaked at 872 to 925 MB in 8.
- **Cause:** To learn [which classes a library holds](subclass-of-a-librarys-class-was-the-imports.md), a worker changes the reference count of objects that it shares with the zygote. That copies their pages, and changes no counter that the node reads. The worker had 28 MB of its own for 15, and was charged 21.
- **Fix:** It tells its node before the walk, and from then on is charged for all that it has inherited. The peaks are 814 to 901 MB in 18 runs.
- **Cost:** Such a worker is charged some 8 MB too much. The walk still takes its 13 MB. A search back from the class would take none, but `gc.get_referrers` skips the zygote's frozen objects.
- **Test:** `tests/memory/test_node_memory.py::test_with_less_memory_a_node_runs_fewer_items_at_once`

**That charge, f7149705, is taken back, and so is the walk.** The charge refused jobs that just fit, as did three quarters of it.

**The caller now walks.** It has made the same imports, and shares no pages. A worker only names the classes that may differ from its import's, in one question for each node and call.
A converter that a module registers with sqlite3 gave 28 for 140, and now gives 140. The verdicts last until the caller's next import.

| The caller has imported | One walk, on a busy machine | Its peak memory rose by |
|---|---|---|
| numpy | 0.03 s | 2 MB |
| scipy.signal and pandas | 0.21 s | 9 MB |
| torch, pandas and JAX | 0.49 s | 26 MB |

The walk skips the caches of `typing` and of abstract classes, or `Optional[Account]` or an `isinstance` would send a class that the job never uses.
The first version also went through the caller's threads, loggers and streams. A log filter with a random run id then entered the checkpoint's identity, and each restart began afresh. It now stops at those.
What the script itself registers elsewhere still counts as held, though no worker's library has it.
It does not see what only C holds, such as the interpreter's table of codecs. Weighed for that, and not built:
- Fetching every class that differs would send secrets, and an unused class that holds the time would keep a checkpoint from resuming.
- Reference counts show any holder, but cannot tell one from treefold's own caches in a worker, or from a running function's variable in the caller.
