# Released recipes outgrew `ulimit -f`
- **Found by:** an independent model tester, at 9f12bb3f (`persist_loop_outgrows_ulimit_f`).
- **How it showed:** "File too large" at the 13th `persist`, though each earlier one was released.
- **Cause:** The file of recipes only grew. A release punched a hole, which was never used again.
- **Fix:** A new recipe takes the first gap that fits.
- **Test:** `tests/test_large_jobs.py`, "released recipes under ulimit -f"
