# A later job was not told what a worker had done without

- **Found by:** the project's own review.
- **How it showed:** `{0: 4, 1: 4}` with no error, from a library that picks its optional accelerator at import. The warm worker held another job, or its node lacked the package, or the caller had added the package's folder to its path since.
- **Cause:** Only the job that saw an import fail knew of it, and only an idle worker was replaced, for a change on the path that it had searched.
- **Fix:** A worker tells every job what it has done without. If a later call has the package, the worker is replaced, unless it holds another job and the call has not loaded or named the package.
- **Attempts that failed:** Telling it in the check before the job is loaded, where the caller's folders still hide every module.
- **Cost:** A worker that has seen an import fail asks one question in each call, and searches the path for each such name. A call that begins on a shared worker without a package that has come since fails with `EnvironmentMismatch` if that worker is replaced, as after an upgrade.
- **Test:** `tests/usercode/test_upgrades.py -k without`. One of them killed a worker to get a new one, and failed in 3 of 12 runs under load: the item's retry replaced the other node's worker too. A node that joins now brings the new worker.
