# Compressed outputs were unpacked whole

Found by an independent model tester at 8f651130. Items that left a temporary file and copied a 21 MB `.bz2` took 24 s for 1.3 s.

- **Cause.** The search for paths in `$TMPDIR` had no budget for unpacking.
- **Fix.** It unpacks 2 MiB for each task, the smallest files and members first.
- **Not chosen.** To take an output that is over the budget for one with such a path. That would refuse restarts for mere litter.
- **Cost.** A path beyond that is missed again, as at 90993cce. It is of a kind with `tests/known_bugs/checkpoints/encoded_path_in_an_output_is_gone.py`.
- **Test.** `test_only_the_smallest_of_a_tasks_compressed_outputs_are_unpacked_whole`.
