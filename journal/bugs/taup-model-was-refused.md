# A query of obspy's `TauPyModel` was refused as a write

- **Found by:** an independent model tester (`taup_model_is_refused`).
- **How it showed:** `ImpureFunction`.
- **Cause:** `split_layer` renumbers `critical_depths` in place.
- **Fix:** A row in `Library.lazy_fields`. In obspy's source only the building and the saving of a model read those numbers.
- **Cost:** None known.
- **Test:** `tests/answers/test_writes_are_refused.py::test_libraries_lazy_fields_are_no_writes`, where obspy is installed
