# Records of a long generator were merged as keys

- **Found by:** an independent model tester, at b040fc4 (`generator_records_as_keys_are_lost`).
- **How it showed:** 54 to 104 of 600 entries were lost, and others held another record's value.
- **Cause:** A token is an object's address. A record that is read back from the file lives only while its page is pickled, and the next one got its address.
- **Fix:** An object that nothing holds after the pickling gets a token that also has the number of that pickling. The caller keeps all others alive.
- **Cost:** None known.
- **Test:** `tests/answers/test_identity.py::test_each_record_of_a_generator_is_a_key_of_its_own`
