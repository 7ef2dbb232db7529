# Another build's entry was rewritten

Found by an independent model tester at 90993cce. Pruning removed the `outputs` file from an entry of f0e4781, which then resumed a round whose files were gone: 656 for 720.

- **Cause.** Entries were compacted whoever had written them.
- **Fix.** An index names its build and the version of its evidence. No other build's entry is rewritten or resumed, so the code that resumed old lists of files is gone, with its test.
- **Cost.** None for an installed release, whose facts already differed.
- **Tests.** `test_another_builds_entry_is_never_rewritten` and `test_earlier_releases.py`.
