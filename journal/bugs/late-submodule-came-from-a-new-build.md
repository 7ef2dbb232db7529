# A worker loaded parts of two builds of one package

- **Found by:** the project's own review.
- **How it showed:** A package was upgraded during a job, and a submodule that was imported afterwards came from the new build, with no error.
- **Cause:** A build was noted only when the package's top was imported.
- **Fix:** Before a submodule is imported, the worker looks whether the package's folder now has another build. If so, no value of that worker counts, and its node sits out. That covers numpy, which the zygote has loaded.
- **Attempts that failed:** None.
- **Cost:** One `stat` for each submodule.
- **Test:** `tests/usercode/test_upgrades.py::test_a_part_of_a_package_that_is_loaded_after_an_upgrade`
