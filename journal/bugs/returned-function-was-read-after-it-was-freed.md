# A Devito function that an item returned was read after it was freed

**Found by** an independent model tester, while the first fixes were being made.

**How it showed.** Garbage, zeros, or a plausible 35.19 for 36.

**Cause.** Its pickle has a plain view of its data, which does not keep Devito's allocation alive. The value was dropped before its arrays were written out.

**Fix.** A pickled value that has arrays is held until they are written.

**Cost.** None.

**Test.** `tests/answers/test_edits_and_libraries.py`.
