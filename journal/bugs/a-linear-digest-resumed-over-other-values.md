# A linear digest let a checkpoint resume over other values
- **Found by:** an independent model tester, at 9f12bb3f (`k20_checkpoint_resumes_over_other_persisted_values`).
- **How it showed:** The old sum, with no error, after three samples of an input had been changed to suit the digest.
- **Cause:** Large persisted arrays were digested by GMAC, which is linear, under a key that is in the source.
- **Fix:** BLAKE3 digests all of each array. A key for each checkpoint was no option, since `persist` digests its values before any checkpoint is named.
- **Cost:** 1.2 ms for 8 MiB on one core, against 0.41. Earlier saves still open, since no digest is needed to read one.
- **Test:** `tests/values/test_value_digests.py::test_a_change_that_a_linear_tag_would_miss_counts`
