# A restart began afresh although nothing had changed

Found by model testers. A job longer than its time limit then never ends. The tests are the first three of `tests/checkpoints/test_needless_stops.py`.

| It took | Cause | Fix | Cost |
|---|---|---|---|
| A model file written anew with the same bytes, which items copy with `cp` | Any `stat` by a program was a use of the file's times | Not if that very thread goes on to read the file. It could have had the times from `fstat`, which is not watched either. | A program that reads a file and also goes by its times is not run again for new times. A shell's `test -f` still counts. |
| A new home folder, and an import of matplotlib | Its list of fonts has another order each time | That list, fontconfig's and their folders are no inputs. No general rule was found: the caller's own import writes the file, and `~/.cache` also holds fetched data. | None |
| A restored input, and a mount that hangs on the first node | No other node was asked for a digest that the first never gave | They are, and the first answer counts | The first node is still waited for, for a minute. |
