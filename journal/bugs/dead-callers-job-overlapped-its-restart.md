# A dead caller's job ran beside its restart

Found by an independent model tester at 90993cce. After the caller's machine lost its power, the restart gave 768 for 720: both runs used one item's scratch file.

- **Cause.** To nodes a dead machine is only silent, so they went on with its job. The restart took the entry over, but never ended that job.
- **Fix.** An entry names its job in a `running-*` file. A call that can lock such an entry cancels the job, and waits for the nodes that answer, before it compares any file. Where a dead machine may keep its lock, as on NFS, it does so if all nodes find that caller silent.
- **Cost.** Two synced names as a call begins. On such a mount, a twin of a paused caller cancels that caller's job.
- **Test.** `test_a_restart_first_stops_the_job_of_a_caller_whose_machine_has_died`.
