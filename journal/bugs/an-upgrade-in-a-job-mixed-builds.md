# An upgrade during a job mixed builds, or failed a job that had not used it

- **Found by:** an independent model tester, at 0753a09 (`checkpointed_job_mixes_builds`, `upgrade_in_mid_job_mixes_builds`, `upgrade_in_the_first_item_resumes_stale`, `numpy_upgrade_is_not_seen`, `upgrade_fails_a_job_that_never_used_it`, `one_upgraded_node_ends_the_job`).
- **How it showed:** Sums held values of two builds, with no warning. A job whose workers all had the old build failed at its end. One upgraded node ended a job beside a healthy one.
- **Cause:** The driver compared what nodes had on disk now, one stage at a time, and read its own disk again. Workers told only names. A node's numpy, cloudpickle and treefold were those at its start, whatever a later zygote loaded.
- **Fix:** A worker notes each build as it imports it, and the zygote its three. The call keeps the first of each, the caller's or a resumed save's before any other, and a failed import counts as a build. Before a value counts, the worker has its builds agreed. If they differ, a used worker is replaced, and a new one's node sits out. The driver's comparison at the end has gone.
- **Attempts that failed:** Replacing every worker with an outdated build cost a running job the workers that had its build, as soon as a second call came. So a worker that holds two jobs is kept, and what it has loaded earlier is compared only with other workers'. Reading metadata during an import also made the import guard call itself without end, so that now passes over its own reads.
- **Cost:** One question for each node and job, if its workers have loaded libraries that the job does not name. A job still fails if all its nodes get new workers after an upgrade. Not covered: a package that only a child process imports and no code names. Submodules that come after the upgrade were [mended later](late-submodule-came-from-a-new-build.md).
- **Test:** `tests/usercode/test_upgrades.py`
