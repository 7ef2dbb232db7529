# Borgs, `scipy.stats.Normal` and `uncertainties`' variables changed on the way

- **Found by:** a model developer, trying a tester's leads.
- **How it showed:** `Normal(mu=3, sigma=2)` drew from a standard normal. A write to one Borg did not reach another. A sum had an error of 14 for 78.
- **Cause:** pickle calls `__new__` with no arguments, for which a factory gives another class. It copies a `__dict__` into a new one. An object that has an `==` but is hashed by its address got no token.
- **Fix:** A `__new__` that names a subclass, or a user's that takes arguments, is not run. A class that sets `__dict__` sends that very dict. A hash that is `id(self)` counts as an identity, and a variable that a worker makes and keeps is refused as any such key is.
- **Attempts that failed:** Counting `object.__hash__` beside an `==` as an identity sent `uncertainties`' sums through a `__deepcopy__` that makes new variables.
- **Cost:** None measured.
- **Test:** `tests/answers/test_state_of_classes.py`
