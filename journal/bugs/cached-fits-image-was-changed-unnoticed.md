# A change to an image of a cached FITS file was not noticed

- **Found by:** an independent model tester (`cached_reader_gives_wrong_sum`).
- **How it showed:** `image = handle()[0].data; image -= bias` gave -52 for the loop's -816.
- **Cause:** Only data that were loaded when the cache was filled were watched.
- **Fix:** Data that load later are compared by checksum with the file's, read through a second handle. Loading all at the start was rejected, since scaling rewrites the header that `fn` sees.
- **Cost:** Each loaded unit is read once more, and summed at every check. If the file cannot be opened again, the first task's change is missed.
- **Test:** `tests/answers/test_writes_are_refused.py`, "image that loads later".
