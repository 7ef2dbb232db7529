# A restart puts the run's files back

**The problem.** At 9f12bb3f a restart hid an earlier attempt's files in place. That allowed by default and listed the dangerous cases, and had grown from 237 to 707 lines in 15 commits.
Independent model testers showed that one kill could delete saved items' files, or end a run with status 0 and another answer. The release passed none of 27 such scripts.

**The rule.** A restart begins with the files that the run began with. Each look gets the earlier attempt's answer, or the run stops before that system call.

## Options

| | Verdict |
|---|---|
| Mend each gap in place | Not built. Each gap had been a loss or a wrong answer, and the list had no end. |
| Replay the logged answers to looks, and compare reads | Judged only on paper. It must forge `stat` and listings, still lets `"w"` destroy later results, and stops items that meet later files. |
| Rename the run's files aside, and put the originals back | Built. What cannot be undone stays, and fails the comparison. |

| | 9f12bb3f | The first prototype |
|---|---|---|
| Testers' and known scripts on restarts' files and programs | 0 of 27 | 27, five by a due stop |
| Eight ordinary scripts, killed between calls, in one, or twice, over old results or none: same answers and bytes | 30 of 48; 18 stopped | 48 |
| A restart killed at each of 22 steps of moving files | | 22 finish rightly |
| A restart cancelled at each | | 22 lose nothing |
| Tests of submitted runs, without Slurm's, buckets' and groups' | 56 | 56, of which 34 changed |

Twenty of those 34 had expected a stop, and now finish with the right files. Seven had used `imap` to play a colleague, three have other wording, three expected old log records or a copy, and one uses internals.
The prototype was 357 lines shorter than the release. It failed four scripts for other causes, and had not met power cuts, stores, takeovers or Slurm.

## What the prototype got wrong

It was sound for the script's own successful system calls, on one disk, with nobody else there. A model tester then wrote 19 scripts, within an hour, that it or its first repairs failed. Most had one cause: **a file counted as the run's own unless something spoke against it.**

| Wrong guess | Now |
|---|---|
| [A file is new unless a task says that it found it](bugs/restart-took-an-old-table-for-new.md) | A task says that it found it missing |
| [A call that was noted has been made](bugs/failed-call-counted-as-a-change.md) | Its outcome is awaited |
| [A file of the noted size is the run's](bugs/restart-took-anothers-file.md) | It is put aside, but deleted only if it is as the script closed it, or equals its successor |
| [A look with no note is harmless](bugs/unmatched-look-passed.md) | It stops the run |
| [Threads' calls can share a number](bugs/threads-call-got-later-calls-files.md) | A digest stands for it, or the order in which unsaved ones begin |
| [Unwatched items leave the script's files alone](bugs/restarts-items-repeated-rows.md) | Children's items, and those under `same_inputs=True`, are watched |

With those the code is about 180 lines longer than the release's, so the saving is gone.

## Decisions

- **Not every look without a note stops the run.** A path that is missing, that the attempt has made, or whose ctime is before the submission cannot differ from what an earlier attempt would have found, or shows only that the script has drawn another name. A stop there would end every script that uses `tempfile` in its folder. The test of age compares two machines' clocks, but only for a name that no earlier attempt has looked at.
- **A note holds until the next for its name.** A script that looks at 100,000 files in each of 300 iterations would otherwise leave 30 million notes.
- **A file that another may have overwritten at the same size does not stop the restart.** Its time cannot decide: `copy2` sets it after the close, and so does an NFS server. Runs of a sweep that share a `latest.npy` went on at 9f12bb3f too. So it is put aside and kept.
- **`same_inputs=True` is watched under `submit`.** The other way was to compare the script's files before and after such a call. That misses a file that the script then writes again, and NFS's cached times.
- **A `logging` handler's file still counts as listed in `ignore_files=`,** as the manual has always said. Otherwise a burst of records before a kill would stop the run.
- **Writes to a server stay a condition.** The tracer sees a `connect`, and then bytes that are mostly encrypted. A query and an insert, or a `GET` and a `POST`, are the same system calls on the same socket, so a stop would also end each script that only reads or reports. Every restart's log says that they are sent again.
- **Workers still tell of a change only afterwards.** To note it first would send the caller a message for each file and wait for the answer, from 9,600 workers. Cut-short items' files are found by their signatures, or stay, and then stop a script that looks at them.

## Measured

A script looks at 100,800 inputs, and makes 300 calls whose 16 items write 100,800 small files. After each it lists their folder, saves a model and appends a row. It is killed at its end.
One node had two workers on four cores, at the lowest priority, while the whole test suite ran on the same machine and disk. So these are single, slow figures, and the release was not timed.

| | First attempt | Restart |
|---|---|---|
| From the kill to the script's first line, with 100,800 renames and their syncs | | 24 s |
| A `glob` and a `stat` of each input | 30.7 s | 30.6 s |
| The 300 calls | 351 s | 189 s |
| From the script's end to the run's | | Up to 15 s |
| Notes in the store | 16.6 MB | |

Both attempts gave one total, and all files were there. The first try [was stopped](bugs/items-files-held-up-a-rows-note.md), which no smaller test had shown.

## Left

- Items with ranks or live values are not watched.
- An older file that is updated in place, or that items change, cannot be put back. That stops the restart.
- So does a kill within a second of a burst of over 100 appends to a file that stays open.
- Another run's rows in a new table that unsaved items share go aside with it, and stay there.
- Only this machine's processes show whether another has a file open.
- Nothing has run on NFS, or on separate machines.
