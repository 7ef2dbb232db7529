# The walk over the libraries' objects took memory that the node did not count

- **Found by:** CI.
- **How it showed:** A node of 16 workers with 1,000 MB peaked at 950 to 1,107 MB in 6 runs. Before there was a walk, it peaked at 872 to 925 MB in 8.
- **Cause:** To learn [which classes a library holds](subclass-of-a-librarys-class-was-the-imports.md), a worker changes the reference count of objects that it shares with the zygote. That copies their pages, and changes no counter that the node reads. The worker had 28 MB of its own for 15, and was charged 21.
- **Fix:** It tells its node before the walk, and from then on is charged for all that it has inherited. The peaks are 814 to 901 MB in 18 runs.
- **Cost:** Such a worker is charged some 8 MB too much. The walk still takes its 13 MB. A search back from the class would take none, but `gc.get_referrers` skips the zygote's frozen objects.
- **Test:** `tests/memory/test_node_memory.py::test_with_less_memory_a_node_runs_fewer_items_at_once`

**That charge, f7149705, is taken back, and so is the walk.** The charge refused jobs that just fit, as did three quarters of it. A class that a library holds, but is no base of, is therefore unseen again.
