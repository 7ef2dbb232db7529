# Cached loaders were refused

**Found by** an independent model tester, at 90993cce.

**How it showed.** A cached `xr.load_dataset` that the script had read, and a cached `UnivariateSpline`, raised `ImpureFunction`. Both ran under f0e4781.

**Cause.** Whole pickles were compared. Reads fill a library's private fields, and FITPACK leaves memory unset.

**Fix.** If a worker's value differs from the caller's, they are compared again without what the check of `fn` takes for no write. If they then agree the worker uses the caller's copy, so nothing that was left out is lost. What its pickle drops was: see [the later fix](a-used-cached-value-lost-its-fields.md). A spline is compared by what it evaluates.

**Not taken.** Leaving those fields out among workers too: there no one value stands for all, so a difference would reach the answer.

**Cost.** A second comparison, where the job used to fail.

**Test.** `tests/usercode/test_used_values.py`.
