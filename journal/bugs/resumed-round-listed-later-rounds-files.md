# After a resumed round, the script listed later rounds' files

Known at 90993cce, from our own fault runs. A script counted 16 files where an uninterrupted run counts 8. **It is still open: two real attempts failed.**

- **Cause.** A restart finds all that the killed run wrote.
- **Second attempt, in 87ff3cb1, and undone.** As the next call begins, an entry gets the names in its outputs' folders. After it has resumed, and until the next call, `os.listdir` and `os.scandir` leave out a name that is not among those, that a later call's save lists or its job has signed, and that has not been written in this run. The log says so.
- **Why that failed.** It assumed that a restart repeats the killed run's calls, which nothing can know at the time of a listing. An independent model tester showed at 8f651130:
  - A script that skips a finished stage had that stage's files hidden: 0 for 28. With `copytree` and then `rmtree`, it destroyed all 8 images.
  - A clean-up by `glob` missed the killed run's leftovers, which the items then found: 6 for 4, or `FileExistsError` at every restart.
  - Calls in another order lost sight of a resumed call's files: 16 of 24.

  Those are worse than this bug, which a plain loop that is run again has too.
- **First attempt.** A refusal whenever such files exist [stopped ordinary inversions](../files-that-items-left.md).
- **Not chosen.** To refuse only at a listing still stops a script that picks its round's names from the list. To move files aside would hide them from their owner after a second kill. To go by times alone would hide the script's own models, by which it may be resuming. To go by later saves alone would hide an input that a later call has replaced.
- **Script.** `tests/known_bugs/checkpoints/resumed_round_finds_later_rounds_files.py`.
- **Test of the undoing.** `test_a_restart_finds_its_folders_as_the_killed_run_left_them`.
