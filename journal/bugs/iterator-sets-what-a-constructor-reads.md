# Every item got the iterator's last setting, if only a constructor or a generator read it
- **Found by:** an independent model tester.
- **How it showed:** A generator set `cfg.freq` for each band, and `fn` built `Solver(cfg)`: 288 for 192, with no error. So it was with a helper generator, a context manager and `dataclasses.astuple`.
- **Cause:** The change was seen, and excused: every `__init__` and every generator function counted as the iterator's own code, also those that `fn` calls.
- **Fix:** Such code is the iterator's only while no other code may call it, by its name or under another. An item's constructor may still count its calls.
  A method of an item counts as called if it is itself an item, or if no code of the user's names it, as with torch's `forward`. Where `fn` looks globals up by name, those that the iterator assigns are watched too. The same tester found these three forms.
- **Attempts:** At first a name counted even if the constructor only set it, and `str.replace` was taken for `dataclasses.replace`. The next tester found plain counters refused, and an iterable that came second in a `chain`.
- **Cost:** A job is refused if the iterator changes a variable that only a constructor reads, and `fn` names that class or uses `type`, `vars` or `asdict`.
- **Test:** `tests/answers/test_drawing.py`, the rows "setting that is read by ..."
