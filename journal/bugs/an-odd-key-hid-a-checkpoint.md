# Another program's odd key hid a checkpoint
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** With `line//notes.txt` in the bucket, a call failed after 60 s.
- **Cause:** obstore fails a whole listing for one name that it cannot parse.
- **Fix:** That error is final. Each entry with a save has an empty file in `treefold-entries/`, which is listed instead.
- **Cost:** One request for each entry, and one to remove it.
- **Test:** `tests/checkpoints/test_buckets.py::test_another_programs_odd_key_hides_no_save`
