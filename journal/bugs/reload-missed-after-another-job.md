# Workers kept a module's old classes after an edit and a reload

- **Found by:** an independent model tester, at b040fc4 (`reload_is_missed_after_another_job`).
- **How it showed:** Reload, an unrelated job, edit, reload: the old enum value stayed.
- **Cause:** A reload of unchanged text made the caller forget that workers had the module.
- **Fix:** It keeps the entry.
- **Cost:** None known.
- **Test:** `tests/answers/test_modules_classes.py::test_a_modules_class_is_as_the_caller_has_it`
