# Indexing a `Persisted` gave copies of what it had given as itself

- **Found by:** the project's own review.
- **How it showed:** `rows[i].line.picks.append(1)` changed the caller's line for the first row, and copies for the others. So did a second loop.
- **Cause:** Each fetch compared the object with its stored state, and only one whole loop remembered an earlier one.
- **Fix:** A `Persisted` keeps a digest of each object that it has given as itself, and gives that object again for that state.
- **Cost:** A digest for each such object, when it is first fetched.
- **Test:** `tests/answers/test_routes.py::test_an_object_that_a_fetch_has_given_stays_itself`

An object that was changed before any fetch gave it still arrives as a copy of its old state. The manual promises that, and a program may keep snapshots so.
