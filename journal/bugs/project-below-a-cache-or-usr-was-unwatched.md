# A project below a cache's variable or `/usr` was not watched

Found by an independent model tester, at 9f12bb3f. With `MPLCONFIGDIR` or `XDG_CACHE_HOME` above the project, or in `/usr/src/app`, a restart repeated rows or gave 18 for 6.

- **Cause.** Whole folders were exempt.
- **Fix.** Only named libraries' own caches are. In installed software only looks are exempt, and never in the script's folder.
- **Cost.** A restart fetches again what an unnamed library has cached during the run.
- **Test.** `test_no_variable_exempts_a_folder`.
