# `accumulate` held all of a generator's records in memory

- **Found by:** an independent model tester, at b040fc4 (`accumulate_holds_a_whole_generator`).
- **How it showed:** The caller's peak was 1,211 MiB, and 398 under `map_reduce`.
- **Cause:** All blocks were cut at once, which read the records back from their file.
- **Fix:** A block of such records is cut when it is looked at.
- **Cost:** None known.
- **Test:** `tests/usercode/test_drawn_blocks.py::test_a_generators_records_stay_in_the_file`
