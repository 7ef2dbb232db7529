# An `fn` whose items depended on each other's writes gave a wrong value, with only a warning
- **Found by:** independent model testers, at b040fc4 (`k5_first_visit_of_a_station`, `k10_sparse_matrix_gives_a_second_runs_bits`, `spawned_generators_repeat_in_each_worker`).
- **How it showed:** `seen.add(station)` counted 400 stations for 397. Workers spawned the same generators. A sparse product had the bits of a loop's second run, and the caller's matrix was sorted.
- **Cause:** a write only triggered replays of a few items, and no sample shows every dependence. For a matrix, the caller sorted its own and started the call again.
- **Fix:** any write that `scratch=` does not list raises `ImpureFunction`, in the task that made it. The worker repeats that task's items once, only to decide whether the message may offer `scratch=`.
  All other replays, the remembered passes and the second start are gone. A change to a container that several items hold is judged when a worker reports it, not at the job's end.
  Lazy fields must not count, and the old rule for the warning (a library's object whose arrays are unchanged) would have let `args.count += 1` and `SeedSequence.spawn` pass.
  So a mark leaves out only cached properties, and a library's private fields that were unset or that are named as caches. Other objects have a row in the table of libraries, such as Devito's `Function`, xarray's unread variable and `np.vectorize`.
  Taking an empty private container for unset would excuse more reads, but also the nodes added to an empty networkx graph.
  Seeding is now followed item by item, since a count of seedings cannot tell an item that draws nothing from one that draws unseeded.
- **Cost:** programs with work arrays, memos, counters or Devito's `Function`s need `scratch=`, as do the examples and the Devito recipe. A global that `fn` fills needs `functools.cache`.
  A library's own unseeded draw, as in `SVC.fit`, needs a seed. An unknown library that changes a public field on a read is refused until it is listed. Each item takes one more Python call.
- **Test:** `tests/answers/test_writes_are_refused.py`
