# A hard link or `chmod` made a stale file pass for the job's own
- **Found by:** an independent model tester (`linked_input_of_a_stale_copy_is_used`).
- **How it showed:** 4 for 20, with no error.
- **Cause:** Any file with a new ctime was taken for one that the job had written.
- **Fix:** If the caller has a file of that name, the mtime must be new too, unless this worker has written it. What `os.link`, `os.rename` or `os.utime` is given is compared first. A program's `touch` or `mv` is [another bug](touched-stale-file-passed-for-the-jobs.md).
- **Cost:** A node sits out if one worker reads what another has put there with `cp -p`, and the caller has another file of that name.
- **Test:** `tests/usercode/test_a_jobs_own_files.py::test_nothing_makes_a_stale_file_the_jobs`
