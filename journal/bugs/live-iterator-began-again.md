# A live `np.nditer` began again after its worker's loss
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **Cause:** The check of writes cannot see an iterator's place unless it has a pickle. Only generators were refused for that.
- **Fix:** Any compiled iterator with no pickle is refused in a live value. Files and cursors pass, since they are kept to be used again. So do those of `itertools`, by which libraries number their objects.
- **Cost:** One that no call advances is refused too.
- **Test:** `tests/answers/test_edits_and_libraries.py`, "a live value's iterator that hides its place"
