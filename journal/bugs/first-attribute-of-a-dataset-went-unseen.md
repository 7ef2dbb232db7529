# A Dataset's first attribute was written unnoticed

- **Found by:** an independent model tester (`write_to_a_datasets_attrs_goes_unseen`).
- **How it showed:** `survey.attrs.setdefault("scale", ...)` gave each worker its own scale: 160.5 for 324, with no error. So it was for `encoding`, and for the `name` of a `DataArray` or a `Series`.
- **Cause:** A library's private field that was `None` counted as lazy, since a method with no arguments assigns it.
- **Fix:** The table lists those fields of xarray and pandas. They count unless they are `None` or an empty dict, which a read makes.
- **Cost:** None. Other libraries' such fields are still in the manual's list of what no rule can see.
- **Test:** `tests/answers/test_writes_are_refused.py`, "first attribute of a Dataset" and the three rows after it.
