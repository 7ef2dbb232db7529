# One script's end deleted entries that another needed

Found by an independent model tester at 90993cce. Two runs shared their first 8 calls. One was killed and the other ended, and four rounds of the killed one were mapped again.

- **Cause.** One mark said "ended" for all scripts, and a guess from the times of saves spared only some.
- **Fix.** Each run leaves a `needed-by-*` file in the entries that it uses, and a finished entry stays while it has one. The guess is gone.
- **What failed.** At first only a run with the very same command ended a killed run's claims. A restart with other arguments then left every round for 14 days.
- **What failed next.** Then a later run of the same file that made all its calls and more ended them too. A script confirmed that a sweep's longer run so deleted the saves of a killed, shorter one. Nothing tells those from a restart with other arguments, so the first rule is back: it costs only disk, for 14 days.
- **Tests.** The first two of `tests/checkpoints/test_shared_folders.py`.
