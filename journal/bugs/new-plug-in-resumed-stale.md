# A checkpoint resumed although a new plug-in had changed what `fn` does
- **Found by:** an independent model tester (`unwatched_facts_resume_stale`).
- **How it showed:** `fn` applied the entry points of a group. After another was installed, the job resumed with the old values.
- **Cause:** `.dist-info` folders count only through the versions of the libraries used, and the new package had not been used.
- **Fix:** A watched worker tells its tracer of each group that `EntryPoints.select` is asked for, and that group's entries in `site-packages` must be the same. A walk over all distributions, and the backport `importlib_metadata`, are still not seen.
- **Cost:** Each watched worker reads the entry points once more for each group. A new plug-in of a library that the job loads makes it start afresh, even if it changes no value.
- **Test:** `tests/checkpoints/test_evidence.py::test_a_new_package_counts_if_it_has_a_plug_in_that_the_job_asks_for`
