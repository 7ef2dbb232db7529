# A cached value that had been read lost its fields

**Found by** an independent model tester, at 52070e0b.

**How it showed.** A cached loader gave a dataset, and a frame on which it had set an attribute. Once the script had read the dataset, the job gave 10 for 406.

**Cause.** Where reads explain a difference, workers use the caller's copy. The frame's pickle drops the attribute, and the comparison read only pickles.

**Fix.** Each object of the copy must have the fields of its newly made twin, with the same types, sizes and plain values. Otherwise the job raises `ImpureFunction`, as at 90993cce.

**What failed.** Adding the fields to the digest: a frame's hold a weak reference, so the whole frame was passed over.

**Not taken.** Giving the copy the new value's fields, since the caller may have changed its own.

**Cost.** Such a program is refused until it clears the cache. In an object that reads change, fields other than public plain values count only by their names.

**Test.** `tests/usercode/test_used_values.py`.
