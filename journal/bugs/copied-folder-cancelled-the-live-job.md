# A call on a copy of a checkpoint's folder cancelled the live job

Found by an independent model tester, after restarts first ended the job of a dead caller. After `cp -r saved copy`, any call on the copy made the original raise `JobCancelled`.

- **Cause.** A free lock was taken for a dead caller. A copy has the flag that names the job, and a lock that nobody holds.
- **Fix.** The flag has the lock's inode. Under another lock, the job is ended only if its nodes find its caller silent.
- **Rejected.** To ask for silence always would let a quick restart run beside the old job.
- **Limits.** A snapshot that keeps inodes still passes for the original. Where a mount gives each machine other inodes, the original passes for a copy.
- **Test.** `test_a_call_on_a_copy_of_the_folder_leaves_the_live_job_alone`.
