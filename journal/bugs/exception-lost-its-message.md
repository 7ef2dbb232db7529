# An exception came back without its message

- **Found by:** an independent model tester, at b040fc4 (`exception_loses_its_message`).
- **How it showed:** A wrong `axis=` in `fn` ended in `<exception str() failed>`, and a long `UnicodeDecodeError` had an empty message.
- **Cause:** An exception with its own `__init__` was rebuilt without its slots and built-in fields, and nothing compared the result with what was raised.
- **Fix:** Slots and fields travel. A rebuilt exception is used only if it has the message that was sent, and is a `RemoteError` otherwise.
- **Cost:** An exception whose message cannot be rebuilt is no longer caught by its own type.
- **Test:** `tests/usercode/test_exceptions_that_travel.py`
