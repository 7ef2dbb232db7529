# `imap`'s warning replaced an item's error

**Found by** an independent model tester, at 52070e0b.

**How it showed.** Under `-W error`, a loop that had taken a stand-in got `UserWarning` for a later item's `KeyError`.

**Cause.** The generator warns of stand-ins in its `finally`.

**Fix.** If the warning is raised while an error is under way, it becomes a note on that error.

**Cost.** None.

**Test.** `tests/answers/test_imap.py`.
