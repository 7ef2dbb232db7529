# `fn`'s programs could not trap SIGUSR1

Found by a model tester of the operator's tools.

A shell script that waits for SIGUSR1 from its server, as `xvfb-run` does, hung the job.

**Cause.** Workers ignored SIGUSR1 and SIGUSR2, which programs inherit and a shell cannot undo.

**Fix.** Outside a batch job workers take them with an empty handler, so programs get the default. Inside one they do so while they start a program that the tracer follows, and the tracer withholds a warning that would end it. Without `ptrace` the bug remains.

**Rejected.** The default in batch jobs with no tracer. The manual's `--signal=USR1@120` may reach every process of the nodes' step, and would end each running solver.

**Cost.** Outside a batch job, such a signal to all processes now ends `fn`'s programs, as it would a loop's.

**Test.** `test_fns_programs_can_trap_a_batch_systems_warnings_and_outlive_them_only_in_its_jobs`.
