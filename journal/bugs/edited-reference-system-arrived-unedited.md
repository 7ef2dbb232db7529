# An edited `reference` file system arrived without the edit
- **Found by:** an independent model tester, on the changes since 9f12bb3f.
- **Cause:** fsspec's pickle has only the arguments that a file system was made from.
- **Fix:** Its references travel too. Lazy ones with edits that are not flushed are refused.
- **Cost:** References that came from a file are sent, and that file is still read.
- **Test:** `tests/answers/test_edits_and_libraries.py`, "an edited reference file system"
