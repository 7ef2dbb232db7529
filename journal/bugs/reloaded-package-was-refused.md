# A package that was upgraded and reloaded was still refused

- **Found by:** an independent model tester, at 50019b9 (the second half of `package_installed_in_a_session_is_refused`).
- **How it showed:** `EnvironmentMismatch` named the old build after `importlib.reload`.
- **Cause:** A job's builds were cached by the number of loaded modules.
- **Fix:** The key also holds the specs of the job's packages, which a reload replaces.
- **Attempts that failed:** None.
- **Cost:** None.
- **Test:** `tests/usercode/test_upgrades.py::test_a_package_that_is_upgraded_and_reloaded_is_the_new_build`
