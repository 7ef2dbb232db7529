# A generator's records stayed in the caller's memory
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** 1.5 GB of frames, views or refilled buffers took the caller 1.6 GB, where plain arrays take 0.45.
- **Cause:** Only a record of which every part was private moved to the file. A refilled buffer's copies were all loaded at once, and a page kept those of its temporary objects that held each other.
- **Fix:** Beyond 256 MiB, a record is saved whole and dropped, with all that only it holds. What others hold stays itself. An array comes back as a view if its memory still exists, and views that may overlap keep that memory, so a write to shared memory is still refused. The tester's five kinds take 200 to 470 MB at either size.
- **Cost:** Such a record is hashed twice more. Arrays in memory that numpy does not own stay.
- **Test:** `tests/usercode/test_long_lists.py::test_nor_are_records_that_share_parts`, and `test_a_write_to_records_that_share_memory_is_still_refused`
