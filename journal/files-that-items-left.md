# A restart and the files that saved items left

## Problem

A resumed item writes nothing again. Up to commit f0e4781, a restart tried to tell whether a changed output would be missed. Audit hooks in the caller followed
the script's reads, listings and renames, a name ending in `log` spared a file, and the words near a listing told a clean-up from a use. Each cure bred a further bug:
24 scripts were open, and 12 of them lost rows or gave a short answer with no error. The notes in `bugs/` on logs, listings and renames describe that code and its tests.

## Options

| Option | Result |
|---|---|
| Go on guessing | See above. Compiled code and other programs are never seen in the caller. |
| Map a call again if an output has changed | With five rounds that reuse their names, and each run killed in its second new one, the script had not ended after 7 runs. |
| **Refuse, and keep the save** | The same script gets a named error in run 2, and with `ignore_files=` ends in run 5. In a prototype, it refused one of 42 programs: a volume filled in place. |

All 24 scripts now pass or end in that error. The caller has no audit hook.

## Files that grow

The prototype compared sizes, which passes a table that was emptied and has grown longer again. So the saved part needs a digest.

| Who digests | Verdict |
|---|---|
| A node, the whole file at each save | Not built. It is quadratic. |
| A node, the new part at each save | Not built. A save waits only 3 s for digests, so with a log for each of 9,600 workers, load would decide whether a restart is refused. |
| **The tracer, what was added during the task** | Built. It is exact, and a restart reads only as many parts as cover the file. |

The price is that each worker also reads what others add to a file while it has that open. With 4 workers, on a machine so busy that it hides any difference, in seconds:

| | Before | After |
|---|---|---|
| 2,000 items, a file each | 7.6, 7.1, 6.2 | 7.1, 4.4, 3.6 |
| 2,000 items append 100 bytes to one file | 5.9, 4.4, 2.7 | 6.4, 7.3, 2.8 |
| 400 items append 1 MiB to one file | 4.3, 3.5, 2.9 | 4.1, 4.2, 3.1 |

Thousands of workers that append gigabytes to one file would each read all of it. That was not measured.
A file that is open for reading too, as with `"a+"` or a Fortran unit, gets no such digest and may not grow: inotify would show the tracer's read to other workers as their own.

## A repeat that never reports

A fault test cut a node off for some seconds. Another repeated its item and wrote the same bytes, the first came back and counted, and the repeat was stopped.
The file then had times that no task had reported, and the reported version was gone before a node could digest it. Every restart was refused, in 2 trials of 2.

| Option | Verdict |
|---|---|
| Report a stopped task's outputs from its tracer's log | Not built. A node that is killed or cut off reports nothing, and a torn file would pass as left. |
| **The tracer digests what a task has made or emptied, and closed, as the task ends** | Built. It needs nothing from the repeat. Both trials resume all 4 items. |

A file that a task only fills is left out, since to read a whole volume after each task is quadratic. A renamed or sparse file can be far larger than what the task wrote,
so a worker may read 1 GiB, and 50 MB more for each second. Nodes digest only the rest. With 4 workers on a local disk, alternately, at a load of about 60 on 32 cores, in seconds:

| | Before | After |
|---|---|---|
| 2,000 items, a file of 100 bytes each | 1.2, 1.7, 1.3 | 0.7, 0.8, 0.7 |
| 100 items, a file of 8 MiB each | 0.9, 0.9, 0.9 | 1.0, 0.8, 0.5 |

Each small output now has a digest's record, where the nodes' allowance gave one to 65,536 files and 760 more a second. The next section's figures predate that, and were not taken again.

## 1.2 million outputs

The caller's CPU time, with made-up records and nodes that answer at once, in saves of 8,192 items. Each ran once.

| | An early save; a late one | Written in all | Restart | Peak memory |
|---|---|---|---|---|
| A file each, before | 170 ms; 112 ms | 137 MB | 109 s | 3.0 GB |
| A file each | 78 ms; 67 ms | 133 MB | 46 s | 1.3 GB |
| The same for 300,000 | 65 ms; 72 ms | 35 MB | 12 s | 0.4 GB |
| One shared log | 26 ms; 29 ms | 206 MB | 19 s | 1.1 GB |

## What the patterns cover

- **Not inputs,** or `ignore_files=["data"]` would hide a new model. A file that items both read and changed is covered, since a volume that they fill through a map counts as read.
  A first draft took any file that was open for writing as an output, so a pattern would have hidden a change to a SQLite database that items only read.
- **Not a later call's reads.** If a forward call writes residuals for an adjoint one, the pattern alone would have round 1's adjoint start afresh on round 3's files.
  So `skipped_writes` keeps which ignored files differ, compares a later save with what was left, and refuses a later read. The script's own reads are not seen.

## The network, and locks

A model behind HTTP leaves no evidence, so the tracer stops at `connect`, and at a `sendto` with an address. To stop at `socket` would count every import of urllib3, which makes one to test for IPv6.

Under Lustre's `localflock` or NFS's `nolock`, `flock` succeeds on each machine by itself, so two callers could write one entry and remove each other's files.
Unless the mount is known to share its locks, a holder now leaves a file with its boot id, and another machine resumes into a copy.
To do that everywhere would leave a stale entry behind each requeued job. The tests use made-up mount tables, with the options that the kernel's sources print.

## Later rounds' rows

A file that every round appends to may have grown, so a script that read it after a resumed round found later rounds' rows too. f0e4781's hooks had caught that for Python's reads.

| Option | Verdict |
|---|---|
| **Refuse the growth of a finished call's file, unless it is in `ignore_files=`** | Built. It needs no watch. It stops a requeued inversion that keeps one log until the log is listed, so the second round warns. |
| Cut the file back, and add the rows again round by round | Not built. A kill meanwhile would lose them. |
| Watch the file while it is ahead, with an audit hook and inotify | Built at 77138599, and taken out. Neither sees a question for the size, or a read on another machine. |

The length to compare is the one that the caller sees as the call ends. What tasks have reported is less if a lost node's items added rows.
The file of the process's stderr is left out: the note that a call resumes goes there, so under Slurm's defaults no job that prints could resume.

## Temporary files, and the caller's logs

Both are now outputs under the same rule. To count all that stays in `$TMPDIR` would refuse any job that leaves work folders there and is requeued to other machines. So the caller keeps those records aside,
and saves a node's once a value's text has the name of that node's folder. A path that is only written into another file is not found.

Each save has the digest of what was added to a file since the caller first wrote a worker's record or print to it. To store the records and replay them would spare the refusal, but would put a second copy of every log in the checkpoint.
The process's stderr is left out, or one warning would stop the restart of `python job.py 2>errors`.

## A file that a repeat tears before the task ends

An output's state was taken as its task ended. A repeat on a node that was cut off could empty the file before that and die, and the torn file passed as left.

| Option | Verdict |
|---|---|
| Refuse the in-place outputs of every item that a silent node may have been mapping | Not built. The driver cannot tell a dead machine from one that is cut off, so any lost machine would stop the restart. The soak's jobs write so. |
| Map those items again at a restart, only for their files | Not built. It would be exact, but the agenda has no place for an item whose value is saved. |
| **The tracer stops at `close`, and notes how far the task has written** | Built. A file that is shorter as the task ends is saved with the size that it should have, so the restart is refused unless the repeat has reported. |

That left a file that is emptied between two of the task's own writes, which has its full size and a hole, and a program that exits without closing its output.
It also left a repeat that gives the file its full size first, as `np.memmap` does. No size shows these. The fact that decides is who emptied the file last.

| Option | Verdict |
|---|---|
| Stop at every `write`, and compare the size | Not built. seccomp cannot tell a file from a socket, a map has no such call, and NFS's client answers from its cache. |
| Look for a hole with `SEEK_HOLE` | Not built. It misses one of under a block, and refuses sparse outputs. |
| A marker file beside the output | Not built. `fn` would find it in listings. |
| Sign the file, and take the signature off as the task ends | Drafted. That moves the ctime, so an item that had read a kernel which another compiled would never resume (reasoned). |
| **Sign the file for good, before and after the call that cuts it** | Built. A repeat that finds a signature first digests what it is about to destroy, so one that writes the same bytes again still costs no save. |

Where a file takes no signature, the first option of the table before applies: once the driver has given items to a second node, such outputs stop a restart.
The test of that uses an attribute's name that the kernel rejects. No NFS or Lustre was run. The check of the size stays, for writers that no tracer sees.

## A repeat that is paused

One window was known: a repeat is paused between its signature and its `open` while the other task opens and signs the file, and is killed as that `open` returns.
It had three relatives. A file that was missing takes no signature beforehand. A repeat that had opened the file first can write a provisional header over the final one. And one that begins with `rm` can remove the file before the task looks.

| Option | Verdict |
|---|---|
| Record the file as the task closes it | Not built. The damage can come before the close, and a shell's redirection closes early. |
| Mark the folder | Not built. ext4 has 4 KB for all workers' marks, and one that fails would be seen by nobody. |
| The tracer makes a missing file first, and signs it | Not built. Every output would be opened twice, which some mounts of object stores refuse. |
| Keep a mark on the file until the task ends | Not built. Any lost machine would stop the restart. |
| **A mark of the task's own, from before the cut until it has signed** | Built. No other task's signature overwrites it. |
| **A missing file is opened without `O_TRUNC`** | Built. If another has filled it meanwhile, the tracer empties it under a mark. So a new file needs no mark. |
| **A file whose earlier signer may be alive is *contested*, unless that one had left the same bytes** | Built. So is one that is gone, or empty and perhaps not the task's. It stops a restart only if the driver has repeated that item. |

The price is a needless refusal if a machine dies while an item writes in place, and the job is restarted later. Only on its own machine can a worker be known to be dead.
A test steps two attempts through their system calls, and pauses and kills the repeat at every point. It drives the tracer's records on real files, without `ptrace`. Nothing was run on ARM or NFS.
A worker of an earlier run that writes on through an open file is not covered. To count those would refuse the second restart of every job that writes in place on several machines.

## Later rounds' files

A script that listed a folder after a resumed round found 16 files where an uninterrupted run finds 8. A plain loop that is run again finds 16 too, and so does a run that starts afresh, so to map again is no cure.

| Option | Verdict |
|---|---|
| Move later files aside, and put them back round by round | Not built. A kill meanwhile would hide them. |
| Refuse if a later call has left any file anywhere | Not built. Every inversion would have to list all its outputs in `ignore_files=`, and lose their check. |
| Compare the outputs' folders with what they held as the call ended | Not built. A script of one call that saves its image there would never resume. |
| Compare them with what they held as the next call began | Built in c34406aa, and taken out. It refused all of three ordinary scripts that list nothing: two saved a model of each round beside the first call's outputs, and one kept its checkpoints there. It also refused rounds with names of their own in one folder, which the rules set out to resume. |
| **Leave them, and say so** | Chosen. The restarted script sees what the plain loop would see if it were run again. |

So a script that lists a folder finds what the earlier run left.
So does one that reads the file to which its stderr is appended. No saved value depends on either: what items read or list is compared as an input.
