# Sections returned copies of the caller's objects

**Found by** an independent model tester, at 90993cce.

**How it showed.** With a stream, or after two lost nodes, shots in a `Collect` came back as copies: 128 were kept for 96.

**Cause.** The caller merged sections on deep copies, which took in what a `Collect` held.

**Fix.** `Held.copy` gives each `Collect` a new list of the same values.

**Cost.** None: less is copied.

**Test.** `test_a_section_that_is_merged_in_the_caller_keeps_what_it_has_collected` in `tests/answers/test_routes.py`.
