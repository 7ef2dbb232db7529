# A captured Normalize that imshow used was refused

- **Found by:** an independent model tester (`shared_colour_scale_is_refused`).
- **How it showed:** `ImpureFunction`, though its limits were fixed.
- **Cause:** An image listens to its norm, which adds an entry to the norm's `CallbackRegistry`.
- **Fix:** A registry's callbacks do not count. A norm whose limits the first item sets is still refused.
- **Cost:** None.
- **Test:** `tests/answers/test_writes_are_refused.py`, the row "matplotlib".
