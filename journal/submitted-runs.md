# Submitted runs

## The problem

The caller was the one failure that a job could not survive, and an inversion keeps it busy for days. A killed inversion already replayed from its checkpoints, but nothing started it again, and a paused driver woke and ran to its end beside its successor.

## Who drives

Each start creates the next numbered file in the run's store. **The end takes the next number too**, whether it is an exit, a cancel or a stop. A separate result file and cancel mark would each race with a takeover, and one row of numbers leaves no such race.

Something must still decide when to try. Only the last of these was built, and the others were rejected on paper.

| Option | Why not |
|---|---|
| Heartbeats in the store alone | A driver that is cut off from the nodes and still reaches its disk would stay for ever. |
| Silence on the network alone | A node that is cut off hears silence too, and takes the run to where no other node is. The two sides then alternate until three attempts have saved nothing. |
| Two or three standby processes | They cost memory and connections for days, and the run is lost with all three. |
| **Every node has a ticket and a timer** | Chosen. A node that has had no news for 6 s starts a minder. That drives at once if no node that it reaches hears the driver, and it reaches over half of the nodes that the driver last named. Otherwise it drives only if the store's heartbeat stands still too. |

The count of nodes only affects speed and place. Safety rests on the create-only write. Timers grow by 1.5 s for each doubling of a node's rank, so few of 300 try at once.

A node starts a program for everything that needs a store. So it needs neither obstore nor the caller's credentials, and a store that hangs cannot hold it up.

## A restart must not change the answer

Comparing replayed calls is not enough. A script that skips work because its output exists makes no call that could differ.

Python's audit hook does not see h5py, netCDF or `cp`, so the script runs under the workers' tracer. That notes each file in the store before the script changes it. Three rules came from trying scripts:

- "Changed a file that it had read" misses `load(p) if exists(p) else zeros`, since the first attempt read nothing. So a restart may not read, or merely find, what an earlier attempt wrote, until it has made that anew.
- HDF5 opens a file for updating just before it empties it. That is no read if the thread's count of reads in `/proc` has not moved.
- A script that logs to a file was stopped, because the checkpoint reads the log's tail. The files of `logging`'s handlers are now left out.

One more came from reading the rules again: `imap` has no save to compare, and its items may read a file that the script has replaced. A restart is stopped there, which is needless if the file is only an old result.

A script that counted its results with `glob`, to skip those turns, ended with other bits and status 0. Its first calls replayed, and it opened none of the files.
So a listing now counts as a look at each file that it could show, and so does a look at a file that has gone. The tracer sees a folder being opened, but every import does that to the script's own.
An audit hook therefore reports the listings, with their patterns. It misses those of compiled code and of other programs.

A tester then found two more wrong answers, and a loss:

- A script listed its items' outputs to skip finished shots. The tracer never sees items write, so each attempt now notes a digest of each listing, and a restart must be shown the same. The script's own files are left out, since the rule above judges those.
- `persist` was spared the stop at a replaced file, since later calls compare its values. A script that fetched them itself got those of the overwritten file. It is now stopped like `imap`, which is needless more often.
- `os.makedirs("results")` raised in a restart, which ended the run and freed its saves. A restart that fails now keeps them.

A failure of the store was at first an exception in the script, which would have ended a run of days and freed its saves. It now ends only the attempt.

A stop is a kill and not an exception, which a script could catch. Each of the main thread's calls has a folder by its number, so that a difference can be told from a new call.

## Appended rows

A restart repeated the rows of a misfit log, with status 0. Others append to such files too, as the runs of a sweep do to one table.

| Option | Verdict |
|---|---|
| Note the file's size, and cut back to it | It would cut others' rows. |
| Cut nothing, and drop the restart's writes while they match the file | A column of times would stop the run, and a script that plots its log would read later rows. |
| Note each write's digest before it is made | A row for each of 1.2 million shots would wait as often for the store. |
| **The same, but after 100 in a row only once a second and at each call** | Chosen. A file is cut only if all from the first noted byte to its end has a noted digest. Otherwise it stays, and the run is stopped as it opens that file. |

The script now stops for its tracer at every write. On a loaded machine, 5,000 unbuffered writes took 28 microseconds each, or 68 when they appended, where a `stat` took 113.
Three kinds of file are never cut. Replayed items do not log again, so `logging`'s files keep all records. The mark of an unfinished `out=` must outlast a restart that is stopped.
The third was found by trial: the first version cut a redirected `sys.stdout` with the saved items' prints, and the checkpoint then rightly refused its save.

A restart that was stopped after the cut destroyed the only copy of the rows, as in a script with its own logic for resuming. The cut bytes now go to the store first. Putting them back at a stop would miss a cancelled run, and one whose machine is lost.

## Folders

`os.makedirs("results")` failed a restart, and a search for a free `exp1`, `exp2`, ... took the next. Removing the folder would remove the items' files, which the replay needs.
So the tracer answers for the kernel: the folder is missing until the script makes it, and that call succeeds. A file that was made by appending is hidden likewise, for `header=not os.path.exists(path)`. Removing it would lose the rows of another run that has it open.

- Two runs may ask for one name at once, so a folder is noted before its `mkdir` and again after it, with its inode. If the second note is missing or the inode differs, a restart that finds it is stopped.
- A folder that replaced one from before the run is not itself hidden, or `rmtree` would fail where it had succeeded.
- Folders that items make now count like their files: one that an earlier attempt missed stops the restart.

## One rule for all that a run makes

Folders were hidden and files were judged, and the seams gave wrong answers: a file that the script found and then replaced, a link, a listing by `find`. Now whatever the script made where nothing was is hidden.
Two objections had held that back.

- *Hiding a table that other runs have added to would let `"w"` empty it.* So a file is hidden only while it has the size and time with which the script closed it, after its own appends are cut. One that is opened to take what is there, as by SQLite, or that was open for updating at the kill, is never hidden. Those keep the older rules, which stop.
- *Listings would need rewriting in the script's memory.* They do, but it takes ten lines: a hidden entry is renamed `.`, which every reader skips, so the call's result needs no change. That replaced the rule for walks.

| Also considered | Verdict |
|---|---|
| Remove the run's files as a restart begins | A restart that is stopped would have destroyed nineteen iterations' results, and a copy of them all can be terabytes. Only links, which hold no data, are taken back so. |
| At `rmdir`, remove the hidden entries that the script could not see | They may hold saved items' files. The folder is hidden instead. |
| Count all changes to a mapped file as the script's | Runs that fill slices of one volume would lose each other's. Only what changes while an `out=` is stored counts. |

A listing that shows exactly what it showed before now passes at once. Before, an old result that the script went on to replace stopped it.

## Items that run again

`if os.path.exists(out): shutil.rmtree(out)` makes the system calls of a search for a free name, so a restart cannot tell that the script would have emptied the folder. What matters is whose files are in it, and nothing showed that for `imap` and `persist`.
Their workers are now watched as a saved call's are, and the script passes their uses to its tracer.

| Option | Verdict |
|---|---|
| Move aside all that a folder holds when the script makes it again | The runs of a sweep share `results`. |
| Compare the values that `imap` yields | An item that returns its time would stop a sound run, and appends would stay unseen. |
| **A file that the items read must be as it was, or have been written in this attempt** | Chosen. It replaces the stop at any replaced file, which was needless for each second submission over old results. That stays for ranks and live values, which are not watched. |

A file that one task a call has appended to, from nothing, is copied and removed. With several tasks, nothing shows whose the bytes between their reports are. Those rows come twice, as after a lost worker, and the run is stopped if the script reads them or may have meant to empty their folder.

Rows that `progress=` wrote were cut and not written again. To keep such files as logs would miss buffered rows and lists in memory, so the updates are stored and played again.
Other threads' calls come in any order, so the only sure moment to miss one is the script's exit.

If the folder that the script removes was there before the run, a restart removed it again with saved items' files, and was then stopped. What is neither the script's nor an unsaved item's is now hidden until the folder has been made again.

## Accounts

A guest's job may start no program, and a script cannot be confined so. A node therefore runs one only for its own account. The caller's variables stay out of the store, where a bucket's other readers would find them, and the ticket has the script's digest.

## Measured

`python -m benchmarks.submitted --item-s 0.3`, with three nodes of two workers that share three cores. Each row is one run with four losses, and ended with the serial bits. Seconds are from the loss.

| Program | Store | `--seed` | Until the script begins | Until a new item is mapped | Calls replayed |
|---|---|---|---|---|---|
| L-BFGS, 20 iterations | A folder | 1 | 7.7 to 8.5 | 10.2 to 11.5 | 3 to 15 |
| The same | SeaweedFS | 2 | 7.9 to 9.1 | 9.6 to 14.0 | 2 to 16 |
| Least squares over persisted records | A folder | 3 | 7.7 to 9.4 | 11.7 to 13.7 | 5 to 16 |
| The same | SeaweedFS | 4 | 8.0 to 8.9 | 11.5 to 12.8 | 3 to 14 |

Both programs are toys of 200 unknowns and 24 shots. The bed's hosts share one disk, so a loss of power there drops no unsynced write, and a host that is cut off keeps its folder.
A first run on SeaweedFS was stopped, rightly: the benchmark had restarted a node with another `$NO_PROXY`, which the checkpoint counts as an input.

Six seconds of each are the silence. A shorter one would restart runs on busy machines, and each needless restart costs a replay. These values are tiny, so a replay of large gradients takes as much longer as reading them does.
