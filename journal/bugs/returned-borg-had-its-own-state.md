# A Borg that `fn` returned no longer shared its class's dict

- **Found by:** the project's own review (`returned_borg_has_its_own_state`).
- **How it showed:** A later write to one Borg did not reach those in the result.
- **Cause:** A value is copied, and its `__dict__` with it.
- **Fix:** A result names the class attribute that is an object's `__dict__`. The object takes that dict where it arrives, if their contents are the same.
- **Attempts that failed:** None.
- **Cost:** A dict that is shared in another way is copied, as any dict in a value is.
- **Test:** `tests/answers/test_state_of_classes.py`
