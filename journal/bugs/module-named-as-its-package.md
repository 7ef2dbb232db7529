# A library's module was taken for the user's if it had its package's name

- **Found by:** the project's own review.
- **How it showed:** After `pip install --target`, `tifffile.tifffile` travelled as the user's code, and a read of its objects raised `ImpureFunction`.
- **Cause:** The folder of the installation was cut at the last `/tifffile` of the path.
- **Fix:** It is cut at the module's whole name.
- **Cost:** None known.
- **Test:** `tests/usercode/test_modules.py::test_a_librarys_module_may_have_its_packages_name`
