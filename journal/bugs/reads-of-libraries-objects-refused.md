# A read of a library's object was refused as a write

- **Found by:** an independent model tester (`reads_of_library_objects_are_refused`, `devito_source_in_scratch_is_refused`).
- **How it showed:** `ImpureFunction` for `TfidfVectorizer.transform`, `minimize(bounds=...)`, `OLS.fit` and others, and for a Devito source that `scratch=` listed. b040fc4 gave the results.
- **Cause:** Only private fields that had been unset were spared. `scratch=` covered the arrays that an object holds, and a source's coordinates have none until they are used.
- **Fix:** Four rules for any library's object: the order of its fields does not count; its small arrays count by their values, however they are laid out or broadcast; a private address does not count; and an unset field may be filled if only methods that need no argument assign it, and one of them returns an answer (`_python/derived_fields`). Work space and counters that look like any other state have rows: `NonlinearConstraint`, PyLops, statsmodels' forecasts, cftime and `torch.compile`. `scratch=` covers the parts that `Library.lazy` knows.
- **Attempts that failed:** None was built, but two wider rules were rejected. Mapping an item again would repeat its writes to files, and passes `sort_values(inplace=True)`. Sparing every unset public field passes a first `model.fit`.
- **Cost:** A PyLops operator's counts of its calls stay in the workers, with no error. Another library's public counter or work space is still refused. So is obspy's `TauPyModel`, which does write to one of its arrays.
- **Test:** `tests/answers/test_writes_are_refused.py::test_libraries_lazy_fields_are_no_writes`, `::test_scratch_covers_the_coordinates_of_a_devito_source`
