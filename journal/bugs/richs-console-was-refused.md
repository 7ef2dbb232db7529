# A module's rich `Console` was refused

- **Found by:** an independent model tester.
- **How it showed:** `NotSerializable` at the first `console.print`, which the last release ran.
- **Cause:** It holds a subclass of `threading.local`, which cannot be pickled.
- **Fix:** That travels as its themes. The time of the last `log` is a lazy field. A console that records, or prints into a `StringIO`, raises `ImpureFunction`, since the text would be lost.
- **Cost:** None.
- **Test:** the row "rich's console" in `tests/answers/test_users_modules.py`. It is skipped unless rich is installed.
