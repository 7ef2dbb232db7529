# A resume dropped rows that it took for a file's

Found by an independent model tester at d15d7a2e. The total was right, and the resumed items' rows were missing.

- **Causes.** A handler with an `emit` of its own was judged by the stream that it inherits and never uses. A file without a name passed for one that is compared. Recorded warnings were never kept.
- **Fix.** All three are kept with the save and played again.
- **Cost.** A handler of one's own that does write to stderr shows resumed items' records again.
- **Test.** Three rows of `test_every_run_has_each_row_once`.
