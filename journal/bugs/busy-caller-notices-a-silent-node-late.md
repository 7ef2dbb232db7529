# A busy caller notices a silent node late
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** On 1,050 nodes, a paused machine counted as lost after about 30 s, where the manual says 2.
- **Cause:** A node's silence is excused for 50 times the loops' lag. [One cure was tried, and left out](../workers-questions.md#what-was-changed).
- **Fix:** none yet.
- **Test:** `tests/known_bugs/record/busy_caller_notices_a_silent_node_late.py`, expected to fail.
