# Indexing a `Persisted` gave copies of what it had given as itself

- **Found by:** the project's own review.
- **How it showed:** `rows[i].line.picks.append(1)` changed the caller's line for the first row, and copies for the others. So did a second loop.
- **Cause:** Each fetch compared the object with its stored state, and only one whole loop remembered an earlier one.
- **Attempt:** A `Persisted` kept a digest of each object that it had given as itself, and gave that object again for that state. It [was undone](persisted-showed-a-change-that-jobs-missed.md).
- **Still open:** `tests/known_bugs/values/second_change_through_a_persisted_is_lost.py`

**Later.** What was open here is [mended, refused or a condition](../what-pickles-lose.md#each-fault), and its script has gone.
