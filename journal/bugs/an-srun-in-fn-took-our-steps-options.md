# An `srun` in `fn` took our step's options

Found by a model, while the launchers' other bugs were mended.

Under `treefold run` in Slurm, what `fn` read from its own `srun` had `0: ` before each line.

**Cause.** srun hands options such as `--label` to its tasks as variables, which another srun obeys.

**Fix.** A node starts with the values that the script has for those variables.

**Cost.** None known.

**Test.** `test_an_srun_in_fn_does_what_the_scripts_own_would`.
