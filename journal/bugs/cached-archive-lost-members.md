# A cached archive lost members, and a cached TarFile gave each worker the first ones

- **Found by:** an independent model tester (`cached_archive_loses_members`, `cached_reader_gives_wrong_sum --tar`).
- **How it showed:** `fn` added to a cached `ZipFile("out.zip", "w")`. The job succeeded, and the archive had 8 of 24 members. A sum over `tar.next()` was 85 for 276.
- **Cause:** [An earlier fix](cached-readers-and-writers-refused.md) exempted every archive on disk from the check for writes.
- **Fix:** A writer is exempt only if its path holds the worker's pid. A tar reader's position counts until its whole index is read.
- **Cost:** A writer under another unique name needs `scratch=`. A loop over a cached `TarFile` that stops early is refused. For `next()` up to the end, see [the later fix](drained-tar-was-read-again.md).
- **Test:** `tests/answers/test_writes_are_refused.py`, "archive that workers share" and "position in an archive".
