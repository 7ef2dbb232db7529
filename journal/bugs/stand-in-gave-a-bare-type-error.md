# A module's lxml parser gave a bare `TypeError`

- **Found by:** an independent model tester.
- **How it showed:** "expected lxml.etree._BaseParser, got Unavailable".
- **Cause:** Compiled code checks an argument's type without asking the object anything, so the stand-in cannot raise its own error.
- **Fix:** The name of the stand-in's class now gives the cause and the remedy.
- **Cost:** None. It is still a `TypeError`, which `fn` or `on_error` can catch, and it does not name the global.
- **Test:** `tests/answers/test_users_modules.py::test_compiled_code_that_rejects_its_stand_in_names_the_cause`
