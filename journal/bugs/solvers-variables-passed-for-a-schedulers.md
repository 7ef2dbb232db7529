# A solver's variables passed for a scheduler's

Found by an independent model tester at d15d7a2e, by reading. After `$FLUX_LIMITER` or `$PMIN` changed, a job whose items start a solver resumed the old values: 9 for 18.

- **Cause.** The list of what only says where a job runs had whole prefixes that are also words of physics.
- **Fix.** MPI's prefixes need their underscore. Of `FLUX_`, `RAY_`, `POD_` and `TERM_`, only the names that those systems set are left out. Flux's were checked against flux-environment(7), and Ray's against a worker's environment and KubeRay's constants.
- **Cost.** Any other variable of theirs that changes between runs makes such a job start afresh, and is named.
- **Test.** `test_a_solvers_variable_counts_although_it_begins_like_a_schedulers`.
