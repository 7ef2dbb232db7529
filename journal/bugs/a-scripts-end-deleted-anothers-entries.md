# One script's end deleted entries that another needed

Found by an independent model tester at 90993cce. Two runs shared their first 8 calls. One was killed and the other ended, and four rounds of the killed one were mapped again.

- **Cause.** One mark said "ended" for all scripts, and a guess from the times of saves spared only some.
- **Fix.** Each run leaves a `needed-by-*` file in the entries that it uses, and a finished entry stays while it has one. The guess is gone.
- **What failed.** At first only a run with the very same command ended a killed run's claims. A restart with other arguments then left every round for 14 days.
- **Limit.** A run that is killed between two calls cannot be told from the first part of a later run of the same file that makes all its calls and more. Its claims end with that run.
- **Tests.** The first two of `tests/checkpoints/test_shared_folders.py`.
