# Items drew on another figure than the script's

**Found by** an independent model tester, at 9f12bb3f.

**How it showed.** The script opened a figure of 12 by 3 inches, and each item cleared it, drew and saved. All pictures had the default size.

**Cause.** pyplot's open figures are state in a library, which does not travel.

**Fix.** The manifest lists the caller's open figures. An item is refused if it asks for one of them, or for the current figure before the job has made one. They are no setting, since a setting would count for a checkpoint.

**Cost.** A script that has left a figure open has to close it, or its items to make their own.

**Test.** `tests/answers/test_edits_and_libraries.py`.
