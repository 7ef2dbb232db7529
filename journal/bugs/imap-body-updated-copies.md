# The body of an `imap` updated copies

**Found by** an independent model tester, at 90993cce.

**How it showed.** `for station, energy in imap(...): station.total += energy` left totals of 1 for 40.

**Cause.** An object that came back was itself only if the caller's had the same state then. So the body's change passed for `fn`'s.

**Fix.** `submit`, `imap` and a loop over a `Persisted` take a digest of each such object's state as they begin (`_pack/earlier_states`). One that comes back with that state is itself.

**Not taken.** Judging in the worker: a worker that merges has not got the items. Keeping copies in place of digests would double the inputs' memory.

**Cost.** One more walk over those objects and one more hash of their arrays, at the call. Not measured.

**Test.** `tests/answers/test_routes.py`.
