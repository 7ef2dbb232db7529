# Missing files under `on_error` pile up images
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** `OutOfMemory` for 4,000 shots of 16 MB, of which 80 had no file. With numbers for values, 100 such shots cost the caller 3 s, and 400 cost 32.
- **Cause:** An item whose error is retried leaves its node, so the spans around the hole cannot merge until the round. Every status lists those pieces.
- **Fix:** none yet.
- **Test:** `tests/known_bugs/limits/missing_files_pile_up_images.py`, expected to fail.
