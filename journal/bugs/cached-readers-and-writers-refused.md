# Reading or writing a file through a cached handle was refused as a write

- **Found by:** an independent model tester (`cached_reader_is_refused`).
- **How it showed:** `ImpureFunction` for a cached `fits.open`, `tarfile.open`, `TiffFile`, `HDFStore` or pint registry, and for cached zip, tar and wave writers. b040fc4 gave the results.
- **Cause:** They keep an index or a position in fields that were set.
- **Fix:** Rows in the table of libraries. An archive counts as a file only if it has a descriptor. A FITS file's headers and loaded data are still watched. One rule for every object that holds an open file was rejected, since it would hide drawing on a PIL image.
- **Cost:** It exempted too much, and [was narrowed](cached-archive-lost-members.md). pint's `define` is not noticed. `wave`'s reader is still refused, since that is how it is usually read. `pyarrow.dataset`, `flax.nnx` and `toolz.curry` were not looked into.
- **Test:** `tests/answers/test_writes_are_refused.py::test_libraries_lazy_fields_are_no_writes`
