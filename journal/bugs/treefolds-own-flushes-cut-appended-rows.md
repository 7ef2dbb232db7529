# treefold's own flushes cut appended rows

**Found by** CI, once, at 48818fa8.

**How it showed.** Of 50,000 rows that workers printed to a cached file, two were mixed: `32521 shot 44839 shot 22419.5` and `16260.5`.

**Cause.** A text file hands its buffer pieces of 8 KiB, which end in mid-line. After a file's first task, a worker flushes each of its layers, and did so in the order of a set.
If the buffer came first, the last line went out in two writes, microseconds apart. The guesses of another thread, a full buffer and a late tracer were wrong.
The search found a second case. The guards around a module's import and around a repeat of the caller's cached call flush all files, and an item may then be in the middle of a record.

**Fix.** Text is flushed first. A guard's flush leaves half a record in its buffer, unless the guarded code has added to it.

**Not mended at first.** A file that was opened with `buffering=` has no such buffer, so a guard still flushes its half line.

**Test.** `tests/usercode/test_whole_records.py`: `test_the_flush_after_a_task_cuts_no_row` and `test_nor_does_a_guard_in_the_middle_of_a_record`. A rival appends after every write, so the old code fails each time.

**Later.** A file with `buffering=` gets the same buffer, unless that is 0, and a line-buffered one still goes out by lines. Its bytes can go out later than its size asks.
