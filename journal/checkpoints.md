# Checkpoints

## Problem

A job survived any node, but not its caller. Twelve hours were lost when the login machine rebooted or the allocation ended, and nobody could look at
the image before the end. Both trials of the library as an imaging group would use it put this first. Other libraries that resume give other bits afterwards.
The fixed tree lets us do better: any aligned cut of the items gives the same bits.

## Stages

[Sections of one job](sections.md) have replaced these, and the holds below. Commit 4f181676 is the last that has them.

| Option | Verdict |
|---|---|
| Each node saves its pieces | Not built. It is 300 images a save, on disks that go with the nodes. |
| Rounds of subtrees inside one job | Not built. One round at a time, and pieces that last for the job, are assumed all through the core. |
| Consecutive spans as jobs, with the call's indexes in the core | Not built. The core takes the root to be `(0, count)` in about twenty places, and the simulator would have had to learn it all. |
| **Consecutive spans as jobs that count from 0** | Built. Only a worker adds the offset. A stage is an ordinary job, so all that the simulator shows of one holds. |

These keep the workers busy and their state warm. They were built together, so only the last has a figure of its own.

- The next stage is admitted once half of the last has begun and some node has under one item a worker left, plus three heartbeats' worth.
  A node serves the earlier stage first. With equal shares, two stages would each take twice as long to be saved.
- Stages may end in any order, and each is saved when it ends. Otherwise one long shot would hold back every later save. At most eight are running or unsaved.
- A stage is the longest span that fits in 25 s, or in a sixteenth of the job, by the last stage's pace and `costs=`. It has an item for each worker,
  and lasts three times as long as the last round and save.
- A worker keeps one loaded job for all the stages, so `setup`, a solver that builds on first use, and the checks of `fn` and `op` run as in one job.
  At first a worker let go when a stage ended before the next had reached it: with 60 items of 20 ms, a cache was built three times in each worker. Now a node keeps the last stage loaded
  [until the driver says that the call is over](bugs/file-was-emptied-between-stages.md), and it is built once.

`python -m benchmarks.checkpoints MODE`: sleeping shots with log-normal times and a slow swell, each returning a Window. The two modes ran at the same time, on a machine that was busy with other work.
Each pair ran once, and gave equal digests. "Lost" is the work that a kill would have lost, at the worst moment and on average.

| Nodes x workers | Image | Mean shot; spread | Ideal | Plain | With checkpoints | Lost | Saves |
|---|---|---|---|---|---|---|---|
| 4 x 16 | 400 MB | 3 s; 0.5 | 600 s | 615.3 s | 610.3 s (-0.8%) | 45 s; 19 s | 39 |
| 4 x 16 | 400 MB | 3 s; 0.5 | 90 s | 98.1 s | 102.2 s (+4.3%) | 22 s; 11 s | 18 |
| 19 x 4 | 40 MB | 1 s; 0.5 | 150 s | 154.4 s | 155.0 s (+0.4%) | 12 s; 6 s | 25 |
| 4 x 16 | 40 MB | 3 s; 1.0 | 300 s | 341.7 s | 352.0 s (+3.0%) | 96 s; 34 s | 26 |

The cost is at the end, and not in each stage: the last merges and the last save take 0.4 to 1.3 s, and the last shots end raggedly in either mode, by a few seconds either way.
The first row's gain is that luck, and with heavy tails it is tens of seconds. The limit is no cost but the last save. Nothing was measured on hundreds of nodes.

**A kill loses more than a minute if a shot takes more than about 35 s,** as some do in the last row, since a stage is saved only with its longest shot. Saving the rest of such a stage would take a round for each subtree beside the shot.

## Inputs between stages

A soak showed inputs crossing the network three times in one call. A 250 MB node with six callers queued each stage as a new job, gave the memory to another caller when the last one ended, and evicted the model.

| Option | Verdict |
|---|---|
| A node that has dropped the inputs sits out the later stages | Not built. A long call would lose nodes for good, and the last node would still have to fetch again. |
| Pin the inputs until the call ends | Not built. The next stage can wait in its driver's queue behind a job that waits for this very memory, which is a deadlock. |
| Move them to disk when no stage comes | Not built. A hundred submitted calls take turns stage by stage, so all their models would be on every node's disk. |
| **Pin them for the call, and let the pin lapse after 10 s with no stage** | Built. Later stages skip the queue, so a call takes its turn once, as it does without a checkpoint. |

The driver's `Ping` names its staged calls, and one is sent when a call ends, so the memory is free at once and no message is new. A silent caller's inputs go to disk while it has a stage, as any job's do.
The lapse is the case that remains, and the contract states it. Its price is that a job which needs the memory can wait 10 s on an idle node.

## Who merges the stages

The folder must stay small, so siblings are merged as they come, and a further value holds the sum so far, which a reader could not make without `op`.
The tree's right edge stays in parts, since a longer job has other spans there.

The caller may run `op` only where the bits cannot depend on the process: on plain data, with a listed or proved `op`. With `setup` setting `decimal`'s precision, for example, it would get others.
All other merges go to a worker, as a job of one item that asks the driver for its operands. That may wait for a core, so the parts are saved first.
Sending every merge to a worker would have been less code, but moves about 2 GB over the driver's link for each stage of the main job.

## Identity

To resume another job's work is a silent wrong answer, and not to resume costs only time. So every doubt means a fresh start, which says what differed.

- **Pickles cannot be digested.** They hold ids, hash orders and file names. `digests` walks the same reductions, with sets sorted, code without its line numbers, and classes digested once by name.
- **One digest for the job cannot work.** Workers fetch globals and open files as they go, so a save has a fact for each, and a new run looks those up. That also gives the message.
  A look for a global that was missing is a fact too.
- **Devito's `Operator`** differed between any two runs, by timers and by sets of dimensions. It is digested as its C code, flags, parameters and dimensions.
  Sorting the dimensions by name still failed for some hash seeds, because two have the same name.
- **Files.** An audit hook sees `open`, `listdir`, `scandir` and `dlopen`. Patching `open` would miss `os.open` and `io.FileIO`. A hook cannot be removed, so only workers that have had such a job have it.
  h5py and segyio are unseen, and are what seismic code uses, so any file that a string or path in the job names counts too. A log is named in the same way, so a named file that changes during the job is dropped.
  That was not enough: with `h5py.File(f"model{n}.h5")` a rerun gave the old model's sum, and a shot that `on_error` had replaced stayed out once its file was back. So in workers those two now raise the audit event, unless they open for updating.
  A file behind an external link was missed too, so opening an HDF5 object now reports the file that it lies in. That adds 60 µs to the 130 of `file["a"][0]`, in every job.
  Each of these is a special case. Only the kernel sees every open, and we have not tried to ask it.
  A name with no dot or slash, such as `line7`, was missed too. It now counts if the working folder has it.
- **Warm workers hid things, twice.** A `functools` cache that an earlier call had filled never opened its file again. A module that only workers import was neither asked for nor run again;
  the table of changes found that as a wrong sum. A call with a checkpoint now drops both, and each worker tells all the modules that it has.
- **An inversion whose change is unseen** has one identity in every iteration. It is not enough that a process never resumes what it has finished: after a kill in iteration 7, the next run's iteration 1
  would take up iteration 7's work. So an entry also counts how often its process had finished that very job.
- **`sys.argv` travels, but counts only if the code names it.** Otherwise a new `--cluster` would cost the whole job. The working folder always counts.
- **The processor counts,** as it does within a job.

Items were first digested one by one, so that any span could be checked. Now they go in runs of at most a 2,048th of the job, and like items by columns. Seconds to resume a finished job of 1.2 million items:

| | `range` | Rows of an array | File names | `(index, array)` | Dataclasses |
|---|---|---|---|---|---|
| One by one | 0.03 | 8.9 | 2.8 | 12.8 | 32.9 |
| In runs | 0.01 | 0.09 | 0.8 | 1.8 | 1.5 |

A job with a 200 MB model and a 400 MB image, stopped at 60%, resumed on new nodes after 0.6 s for the identity and the folder, and 0.7 s for the broadcast.

About a hundred programs that had each once shown a wrong answer were run twice with a checkpoint forced on. None got a wrong answer, and seven had values with no durable form.
Six could never have resumed, since they reached something that cannot be pickled and that a worker's import provides, such as a lock or a loaded library. Those now count by their type and file.
astropy's `eV` has another digest in each run, so a job that holds it starts afresh.

## The format

Pickle with an allow-list was rejected: its opcodes call whatever is listed, and the list would be part of the format. JSON with raw arrays runs no code, and can be read with no treefold.
A Window is stored dense, as a round may deliver it anyway, so its boxes are no part of the format. Frames, sparse matrices and other libraries' objects are refused by name; each would need a form of its own.

Files are named by their checksums and never change, so two saves share what they have in common, and the earlier one costs little to keep.
A job that finds its entry locked, or made for fewer items, copies it. So no job ever waits for another or writes to its files, even where `flock` is missing.

The test of power cuts copies the folder at each system call of a save, in five ways that a disk may leave it, and resumes from each.
`soak/power_cuts.py` then cut the power of 24 real machines 48 times, with disks capped at 60 MiB/s. 34 cuts left an unfinished file, and none lost anything that had been reported saved.
Seeded histories kill and restart two jobs that share a full disk. The simulator has no stages: it would show of each only what it shows of any job.

## Bad items

`on_error` replaces a crashing item only once its node has mapped another since. A stage of only bad items, such as a last one of one shot, had no other to show that, and failed.
Longer stages would only have made it rarer, and to rerun it as its parent span can redo half the job. Now a probe maps an item of an earlier stage, as the stage's item -1.
If there is none yet, the stage is put off while others are tried, far apart. The first version still retried a lone bad item for ever, since an idle node's failures counted only in a job with an item done.
