# Each worker drained a cached TarFile again

- **Found by:** the project's own review.
- **How it showed:** With two workers, items that called `next()` up to the end counted every member twice, with no error.
- **Cause:** That leaves the state that a look-up by name leaves, which is no write.
- **Fix:** A worker wraps the object's `next`. A member that it gives to anything but `tarfile` itself counts as a write.
- **Cost:** A second cached function that builds an index with `next()` is refused. `getmembers()` or a whole loop is not.
- **Test:** `tests/answers/test_writes_are_refused.py`, "archive that is drained".
