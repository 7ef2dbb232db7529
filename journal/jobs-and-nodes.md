# A job's fault ends that job, and never a node

## The problem

Any exception on any thread stopped a node. That suits random faults, but a job runs on every node, so whatever its data
triggers stops them all together. Small programs showed it:

| Program | What happened |
|---|---|
| `fn` forks children that log | Their writes interleaved on the worker's socket, and the nodes died decoding them. |
| A loop of jobs under `ulimit -f` | No offset in an arena's file was ever reused, so it grew to the limit. |
| An 8 MB job under `ulimit -v` of 2 GiB | Each arena mapped 1 GiB at a time. |
| A model of 34,000 arrays of 256 KiB | 79 s: each was a mapping, and each array's was found by a linear search. |
| `fn` returns paths from `tempfile` | The files went with the worker. |

## Owners

`Runtime` runs each command, posted event, worker's message and thread for an owner. An exception becomes a `Failure`
of that job on that node, which then sits it out. Only `Scheduler.decide` and the node's own chores have no owner. They
work for all jobs, so a fault there still stops the node.

Two faults were charged to the wrong job.

- **A full disk in a spill** failed every job, because the ledger had counted the memory as free. Failing the job whose
  values did not fit would let a hog fail a job that is at rest. So the ledger takes the spill back, and the job that
  needed the room fails.
- **A block with wrong bytes** counted against every job that waited for it. Counting only against the job that fetched
  the chunks fails at the second node, since relays forward chunks before the block is checked. Withholding another job's
  chunks can deadlock the two trees. So after a mismatch each job fetches the block from its own driver into a private
  buffer. The first right copy serves all, and four wrong ones fail that job. It costs the driver one block a node, rarely.

## A worker's bytes

| Risk | Rule |
|---|---|
| Stray bytes read as a plausible length, and the node waits for ever | Each message begins with a mark, checked as soon as 8 bytes are there. |
| A message out of turn | `WorkerProcess` checks each against what the worker was told. The worker is killed, which counts as a crash. |
| Forks log | Records are datagrams on a second socket, so they cannot interleave. The price is a cap of 128 KiB a record. |
| A fork returns from `fn` and maps the rest of the span | The fork's view of the position word is released, so the loop's next write to it raises. The loop needs no check of its own. |
| A stray `write()` lands in stored partials | The shared files are opened with `O_APPEND`. |
| `fn` closes a descriptor, and its own file gets the number | The worker compares inodes before each reply. |

The last rule first had a hole, which its test found on two cores: the thread that stores a result mapped the file
while the next item ran. The mapping is now made before that item begins.

## Limits

Arenas reuse offsets, smallest gap first, and map 32 MiB at a time. Under `ulimit -f` an arena has up to 60 files.
Options that were weighed and not built:

- **Treat `-v` or `-f` as the node's memory.** It needs no new code path, but those limits are for one process or file.
  A node of 32 workers under `-v` of 4 GB would share 4 GB among them all.
- **Let workers open further files through `/proc`.** It has no cap, but fails for a process that is not dumpable.
- **One cap on workers for the whole node.** A hopeless job would drain the others to one worker before it failed.

So one rule covers a refused mapping, disk, fork, pipe or thread: end idle workers, halve that job's, and try again.
The first version gave up at the second refusal with one worker. Under a real `ulimit -u` of 50 for three nodes, that
failed a job in under 0.1 s, because four page fetches were refused at once. It now waits 2 s. Python's thread pools also
never gave their threads back: under `-u` of 14, one large job left no room for any later worker. Idle threads now end after 1 s.

Idle connections are kept for two minutes, [unless a job's last worker is refused](bugs/idle-connections-kept-a-worker-out.md).

## Many arrays

A worker maps all of a job's buffers into one region, and joins neighbouring extents. Equal arrays share a block, so
their mappings cannot be joined: beyond 50,000, the smallest are copied, unless they are zeros. On a busy 32-core machine,
one run each, 34,000 equal arrays took 8.4 s, 70,000 took 12 s, and 70,000 different ones (18 GB) took 64 s.

## Temporary files

| Option | Why not |
|---|---|
| A new folder after each task that left files | `setup` and libraries remember the path, and expect their files in it. |
| Remove by time stamp | Stamps are coarser than the gap between tasks, and a kept file that the caller touches would go. |
| inotify | A user may have 128 instances. |
| Remove a raising task's files in the worker | multiprocessing and JIT compilers would go on using folders that are gone. The worker is ended instead. |

The worker lists its folder around each task, and writes what was there to a record beside it, with a flag that says
whether the task finished. The node, or the zygote if the node was killed, removes what an unfinished task added. A lost record keeps everything.
A folder whose time has not changed is not listed again. The cost for a task is 12 µs with an empty folder, 41 µs with
4,000 old files, and 4.3 ms with 4,000 while more are being added. A warm tiny job took 9.7 to 12.8 ms before and 9.1 to
13.5 ms after, in three alternating medians of 29 on a busy machine.

A finished task's files stay even if its value is never used, as when its node is lost afterwards.
