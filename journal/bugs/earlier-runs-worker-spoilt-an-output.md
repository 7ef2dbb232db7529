# A worker of an earlier run spoilt an output of the restart

Found by an independent model tester at 90993cce. A paused worker woke, and wrote a provisional header through its open file. The restart gave 3100 for 3200, and so did a third run.

- **Cause.** Only a call's own repeats were known, and a file was taken as it was when its task ended.
- **Fix.** A signature names its job, and a save its call's jobs. The tracer takes the times of a file that another job had begun as the task lets go of it. If that was an earlier run and the file has other times as the call ends, the call raises `InputChanged`, and so do later restarts.
- **Not chosen.** To distrust every such file would stop each requeued job that writes in place. To give it a new inode would shut the old worker out, but breaks a lock file that items open with `"w"`.
- **Still open.** A write while the new task has the file open, or after the call has returned.
- **Cost.** A sync at the `close` of a file that another job had signed.
- **Test.** `test_an_output_that_an_earlier_runs_worker_spoils_is_named`.
