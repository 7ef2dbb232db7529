# A repair passed another value for the first

**Found by** a model tester, at 90993cce.

**How it showed.** After a node's loss and a change of a file, a persisted masked array had another `fill_value`, with no error. So it was for a closure's variables and an array subclass's attributes.

**Cause.** Such parts were digested by the rules for comparing results, which read only what a user usually sees. They also round long doubles, and ignore the types of a set's integers.

**Fix.** The digest comes from the pickler that stores the value, so it covers all that is stored. It leaves out only a set's order, padding, and the random name of a class that `fn` made.

**Not taken.** Hashing the stored bytes: they tell equal strings apart by identity, so plain values would fail their repairs.

**Cost.** An array subclass is pickled twice. Not measured.

**Test.** `tests/values/test_value_digests.py`.
