# A package that was installed after Python began was judged by the text of its version

- **Found by:** an independent model tester (`package_installed_in_a_session_is_refused`).
- **How it showed:** `EnvironmentMismatch` for `1.0-beta.1` against `1.0b1`, with the same files everywhere. A review then found that a loaded 1.1 passed for an installed 1.10.
- **Cause:** `__version__` had to be a prefix of the metadata's text.
- **Fix:** The two are compared part by part, in the spellings that PEP 440 allows. One that differs is no sign of an older build if the files on disk assign that very text.
- **Attempts that failed:** None.
- **Cost:** A `__version__` that is both computed and unlike the metadata is still taken for an older build.
- **Test:** `tests/usercode/test_upgrades.py::test_a_package_that_was_installed_after_the_caller_began`
