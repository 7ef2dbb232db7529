# A child's own search path was ignored

- **Found by:** an independent model tester.
- **How it showed:** `EnvironmentMismatch` for an installed package, though the child put its own copy first on `sys.path`.
- **Cause:** [An earlier fix](childs-build-was-not-compared.md) took each top-level import for the installed copy.
- **Fix:** No import counts in a script that mentions `sys.path` or imports `site`.
- **Cost:** Such a script is again part of `childs_build_is_not_compared`.
- **Test:** `tests/usercode/test_upgrades.py::test_what_only_a_child_python_imports_has_one_build`, "its own path"
