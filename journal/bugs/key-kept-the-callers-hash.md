# A key that keeps its hash was not found in workers
- **Found by:** an independent model tester (`key_that_keeps_its_hash_is_not_found`).
- **How it showed:** `GAINS.get(Channel("ANMO", "Z"), 1)` gave 1 for 10. Keys that came back were not found in the caller either.
- **Cause:** the field held the hash of a string under the caller's seed, and a key made in a worker has the worker's.
- **Fix:** `_pack/kept_hashes` finds the fields that a user's `__hash__` reads and that code calling `hash` assigns. It tries the usual expressions over the object's other fields,
  and sends the one whose hash is that number, to be hashed again on arrival. If none is, and the object holds more than numbers, loading it under another seed raises `NotSerializable`.
- **Attempts that failed:** workers cannot take the caller's seed, since `PYTHONHASHSEED` cannot express a random one. Running the constructor again would repeat its effects.
- **Cost:** a class with an unusual expression, such as `hash(name.lower())`, is refused even if no key is ever made in a worker. A hash that other code stores in the object is not seen.
- **Test:** `tests/answers/test_kept_hashes.py`
- **Since:** a hash that no usual expression gives is [always refused](../the-callers-size.md), even if it covers only numbers.
