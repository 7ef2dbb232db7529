# On a resume, whatever might count does

## Problem

Guesses let resumes through: a search of outputs for `$TMPDIR` paths in five encodings, of shell scripts for `-nt`, and of the user's libraries for variables' names. Each had a script that beat it.
But a requeued job must resume unaided, so not everything can count.

## Options

A prototype (+10, −217 lines) deleted the three searches. Five scripts passed, and 7 of 52 tests broke.

| Question | Option | Result |
|---|---|---|
| Files left in `$TMPDIR` | All count | The prototype. It would refuse the requeue of any job that leaks a work folder, or uses torch's compiler. |
| | **They count once anything could have told of their paths:** an output, a print, a record, a server, or a value with text or bytes. Libraries' caches never do. | Built. A job that only sums numbers resumes, as before. |
| Variables of installed libraries | All count | Not built. numpy's BLAS calls `getenv`, so any variable of a site that differs by job would restart every job. |
| | **Their names' heads and tails count too,** as `SOLVER_%s` | Built. It is still a guess. |
| A shell's look at a file | Count it only beside a look at another, since `-nt` needs two | Not built. A shell looks at its folder as it starts and at programs as it searches, so nearly every look has a neighbour. |
| | **It always counts** | Built. |
| Fixed times | Drop the cap of 4 GiB | Not built so. Lustre keeps whole seconds too, and a restart would read terabytes. |
| | **Such a file needs a digest, unless a server stamps its times** | Built. The tracer marks it, as it does a file in memory. No Lustre or object store was run. |
| A lock's file is replaced | Delete replacing, now that writes need a lease | Not built. No lease covers a file that a cut-off machine has open, which is what replacing is for. |
| | **The tracer stops at tries for a lock too** | Built. A file that is locked through a write-only descriptor, or is too short for HDF5 or SQLite, is never replaced. |

## The faults

Tests are in `tests/checkpoints`.

| Id | Fault | Outcome | Test or proof |
|---|---|---|---|
| R1 | A script finds later rounds' files | Open | [Two attempts failed](files-that-items-left.md#later-rounds-files). A loop that is run again finds them too. |
| R2 | A library is given a variable's name | Mended for the user's own. Open for an installed one that holds no part of the name. | `test_hidden_inputs.py`: `test_and_those_whose_names_it_puts_together_is_given_or_gets_through_ctypes`, `test_which_of_a_librarys_names_count` |
| R3 | A computed `-nt` | Mended | `test_a_shell_may_compare_times_by_an_operator_that_it_puts_together` |
| R4 | An empty folder is gone | Refused, also if it is hidden, elsewhere or a finished call's | `test_what_resumed_items_left.py`: `test_an_empty_folder_counts_if_it_is_hidden_or_elsewhere_and_its_call_has_finished` |
| R5 | A printed or encoded `$TMPDIR` path | Refused | `test_or_if_anything_else_has_left_the_workers`, `test_temporary_files_count_if_a_value_may_have_their_paths` |
| R6 | New bytes under fixed times, over 4 GiB | It starts afresh | `test_a_rebuilt_image_whose_files_have_fixed_times_is_compared_by_its_bytes` |
| R8 | A lock's file is replaced | Mended | `test_other_runs.py`: `test_nor_of_one_that_items_have_locked_and_another_program_has_open` |

## Sound programs that no longer resume

| Program | Now | Upgrade step |
|---|---|---|
| It leaks temporary files that vanish, and writes or prints anything | Refused | `TemporaryDirectory`, or `ignore_files=` |
| Its script removes a finished call's empty folders | Refused | `ignore_files=` |
| Its own library calls `getenv`, and an unrelated variable differs | Afresh | Unset that |
| A shell tests for a file that the script writes again with the same bytes | Afresh | Drop the test, or write the file only if it differs |
| It reads over 4 GiB from an image, in short calls | Afresh | Move the data out, or pass `same_inputs=True` |

## Requeued jobs

Grid Engine puts the job's `$TMPDIR` first in `PATH`, so no job that ran a program resumed. That entry now stands for the names of the programs in it. LSF's `__LSF_JOB_TMPDIR__` and `RM_CPUTASKn`, PBS's `NCPUS` and Slingshot's four no longer count.
The names were checked against manuals and public job scripts, but for the first, which a tester supplied. No scheduler was run: the tests imitate their variables.
Under those, with a new `$TMPDIR`, inversions with Devito, torch and h5py resumed their saved rounds after a kill.

## A kill just after a call

A finished call does not resume if its items' log has grown, since the script would find later rounds' rows. The soak's callers share a log, so a kill between a call's return and the soak's note of that got the restart refused.
No marker at the return can close that gap. But there are no later rounds until another call begins, so the flag is now set then, by a call of any kind. What the script itself has added stays, as when a loop is run again.
This also restores the check that 40 items resume although `shots.log` has grown. The killed script "a log that the script adds to" no longer holds its last item back. The soak was not run with it.

## A lost machine that was writing an output

Its item is repeated, and a later restart is still refused, since the machine may only have been cut off. Two cures were worked through, and neither was built.

| Option | Why not |
|---|---|
| The repeat puts a new file in the old one's place, as a restart does | The first attempt would then finish into a file with no name. If the repeat failed and was undone, the old half would pass for whole. |
| Trust the lease | It holds a write only if the machine sees that the file has changed, and NFS's client may answer from its cache. |

The lead is to map such items once more at the restart, for their files alone, as `repeats` does within a job.
