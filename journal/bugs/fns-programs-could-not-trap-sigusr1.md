# `fn`'s programs could not trap SIGUSR1

Found by a model tester of the operator's tools.

A shell script that waits for SIGUSR1 from its server, as `xvfb-run` does, hung the job.

**Cause.** Workers ignored SIGUSR1 and SIGUSR2, which programs inherit and a shell cannot undo.

**Fix.** Outside a batch job workers take them with an empty handler, so programs get the default. **Inside one the bug remains.**

**Rejected.** The same in batch jobs. The manual's `--signal=USR1@120` may reach every process of the nodes' step, and would end each running solver.

**Cost.** Outside a batch job, such a signal to all processes now ends `fn`'s programs, as it would a loop's.

**Test.** `test_fns_programs_ignore_a_batch_systems_warnings_only_in_its_jobs`.
