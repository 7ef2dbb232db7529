# A weak dictionary was empty in workers

- **Found by:** an independent model tester, at b040fc4 (`weak_registry_is_empty_in_workers`).
- **How it showed:** 12 for 120.
- **Cause:** what kept its entries alive had not travelled.
- **Fix:** a weak container holds the entries that it arrived with.
- **Cost:** a weak container in a result holds them too.
- **Test:** `tests/answers/test_classes_by_value.py::test_a_class_is_the_callers[weak containers]`
