# Appended records were shuffled

**Found by** an independent model tester, at 90993cce.

**How it showed.** 6,662 of 40,000 picks stood under another shot's header.

**Cause.** Text files opened with `"a"` were made line-buffered, so one write became 21.

**Fix.** Such files, binary ones too, get a buffer of 64 MiB, which goes out in one write.

**Cost** (not measured). Address space for each such file. More than 64 MiB between two flushes can be cut in mid-row.

**Test.** `tests/report/test_output_is_not_lost.py`: `test_what_an_item_appends_stays_together`.
