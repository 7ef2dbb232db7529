# A repair judged bad items again

**Found by** an independent model tester, at 90993cce.

**How it showed.** If only stand-ins were lost, every later call failed with the items' error. A stand-in that held its exception gave `InputChanged`.

**Cause.** The repair knew nothing of the first run's verdicts. It had no item for which `fn` returned, and the new exception named another node.

**Fix.** The recipe keeps the verdicts, and the repair starts with them. A repair of nothing but stand-ins also maps one sound item.

**Not taken.** A probe with an item outside the repair, as a checkpoint has: its persisted inputs may be lost too.

**Cost.** One more item in such a repair.

**Test.** `tests/faults/test_persisted_values.py`.
