# A type alias that names another was a string in workers

- **Found by:** an independent model tester, at b040fc4 (`type_alias_turns_into_text`).
- **How it showed:** `get_args(Source.__value__)` found nothing: 0 for 15.
- **Cause:** An alias cannot be made by a call if it refers to itself, so any that held an alias was sent as text.
- **Fix:** A worker makes it with a `type` statement, which is lazy, and gives it its value afterwards. One that cannot be evaluated raises when it is read, as in the caller. So does one that is generic and refers to itself.
- **Cost:** None known.
- **Test:** `tests/answers/test_newer_syntax.py::test_functions`
