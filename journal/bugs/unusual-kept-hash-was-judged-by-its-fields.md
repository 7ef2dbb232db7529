# An unusual kept hash was judged by the object's fields, and not by what it hashes

- **Found by:** an independent model tester (`key_that_hashes_only_numbers_is_refused`), and the project's own review.
- **How it showed:** `NotSerializable` for a point with rounded coordinates and a name. With no error, a key was not found that hashes `None`, a NaN, its class, `str` of a number, or a tag that is in a variable or a method.
- **Cause:** Where no usual expression fitted, the number was kept if all fields were numbers or `None`. Otherwise only the seed of strings was compared.
- **Fix:** `hashed_values` reads which fields, constants and classes reach `hash`, through variables and the user's functions. A sample of each that is no plain number travels with its hash, and the key is refused where that differs. A saved recipe is kept for a NaN too.
- **Attempts that failed:** None.
- **Cost:** Any text in a function that the expression calls counts as hashed. A parameter is taken to be the field of its name, and a text that is appended to a list is not seen.
- **Test:** `tests/answers/test_kept_hashes.py`
