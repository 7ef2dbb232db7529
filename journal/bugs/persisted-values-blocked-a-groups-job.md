# Persisted values blocked a job on a group's node
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** A call waited until its timeout once a colleague had run `treefold status`.
- **Cause:** The ceiling counted what the account could have moved to disk.
- **Fix:** Persisted values and resting jobs' inputs count as room. Another account is told to move its own, if that is enough for the first job in line.
- **Cost:** A colleague's persisted values may now be on disk, as they may be under a shared key.
- **Test:** `tests/core/test_allowances.py::test_persisted_values_make_way_for_their_own_accounts_job_and_for_anothers`
