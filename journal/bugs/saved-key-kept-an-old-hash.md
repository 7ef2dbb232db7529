# A saved key kept the first run's hash
- **Found by:** an independent model tester (`resumed_keys_keep_an_old_hash`).
- **How it showed:** a resumed job raised `NotSerializable`, and keys from `read_checkpoint` were not found.
- **Cause:** the save held the number, and the next process has another seed.
- **Fix:** the save also names the recipe, and the number is worked out again as the object is read.
- **Attempts that failed:** none.
- **Cost:** such a value is a form of version 2. Keys that an earlier release saved keep their numbers.
- **Test:** `tests/checkpoints/test_format.py::test_a_key_that_keeps_its_hash_is_found_under_another_seed`
- **Later:** another tester showed a key with a field that is `None`, whose hash is an address before Python 3.12. Its recipe is now saved too.
