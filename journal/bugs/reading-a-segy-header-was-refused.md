# Reading a SEG-Y header of ObsPy's was refused as a write

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** `trace.stats.segy.trace_header.group_coordinate_x` raised `ImpureFunction` for a stream that was captured, persisted or cached.

**Cause.** The header keeps each field that it unpacks, under a public name.

**Fix.** A field counts only if it differs from what the raw header holds, so an assignment is still refused.

**Cost.** Each check unpacks again the fields that have been read.

**Test.** `tests/answers/test_edits_and_libraries.py`.
