# An empty mark stayed for ever

A lead of an independent model tester at d15d7a2e, who saw a mark stay beside a finished map after two kills. We reproduced only the guessed cause.

**Cause.** A kill between making and writing a mark leaves it empty, and such a one names no part that a later call could cover.

**Fix.** A call removes an unlocked mark that was empty before and after it published.

**Test.** `test_a_mark_that_a_kill_left_empty_is_removed`, in `tests/storage/test_lasting_results.py`.

**Cost.** One more listing of the folder.
