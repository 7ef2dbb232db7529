# A very long append was cut in mid-row

Found by the developers, who had listed it as open. After 64 MiB with no flush, another writer's row landed inside one of the item's.

**Cause.** A text file hands its buffer blocks that end anywhere.

**Fix.** Beyond 64 MiB the file is written out up to its last end of a line. An unbounded buffer would take memory that a loop does not.

**Test.** `test_a_very_long_append_is_cut_between_rows`, in `tests/report/test_output_is_not_lost.py`.

**Cost.** A call of Python code for each 8 KiB of appended text.
