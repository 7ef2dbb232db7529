# A call on a snapshot of a checkpoint's volume cancelled the live job

Found by an independent model tester at d15d7a2e. The live job said that it "was stopped with `treefold cancel`".

- **Cause.** A free lock with the noted inode was [taken for a dead caller](copied-folder-cancelled-the-live-job.md). A clone of the blocks has both.
- **Fix.** A job is left alone if all its nodes still hear from its caller 3 s later. One silent report is enough to cancel, since two writers would be worse.
- **Rejected.** To note the device too: its number differs between machines and boots, so a quick restart would run beside the old job.
- **Cost.** The first call on a snapshot waits 3 s, and so does a restart within 1.5 s of a machine's death. A call on a snapshot still cancels the job of a caller that is paused or cut off just then.
- **Test.** `test_a_call_on_a_copy_of_the_folder_leaves_the_live_job_alone`.
