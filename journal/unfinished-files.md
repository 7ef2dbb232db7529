# An open file that cannot be flushed is unfinished

## The problem

An item that has finished is not mapped again, so what it left in a writer's buffer goes with its worker. At f0e4781 two scripts lost such rows with no error:
one kept a C library's gzip file open while its worker was killed, and in the other a speculation's loser closed its files while its item held earlier items' rows.

## The options

| Option | Outcome |
|---|---|
| Count every descriptor that cannot be accounted for | Tried first, and [taken out](bugs/open-files-failed-healthy-jobs.md): plain logs failed healthy jobs, and there was no remedy. |
| Count only known writers, by their modules and their files' signatures (f0e4781) | C++'s streams and every unknown library lost output silently. |
| Run the exit handlers in a fork, and see whether they write | It [harmed the live worker](bugs/fortrans-buffers-were-lost.md). |
| Close a loser's files in mid-item, when its stack and its writer's lists look idle (f0e4781) | It lost rows that [left no gap](bugs/batch-in-a-local-was-lost.md), and made one sound job wait for over 100 s. |
| **Count every file that is not known to be flushed, end only between items, and offer `ignore_files=`** | Chosen. A prototype refused 12 of 93 test rows. |

A job with no output must still survive any worker. So only a regular file that has a name and is open for writing counts, unless it lies in
a library's cache or Python's installation. Tests kill a checkpointed job's worker while it keeps each other kind of descriptor,
and after it has used torch with a `DataLoader`, JAX, numba, Devito and an h5py reader. CUDA was not run.

## What building it showed

Two more losses needed no kill. Both were reproduced with zlib's `gzopen`.

- A loser ran only those `__del__`s that held a descriptor, so one that held a C pointer lost its rows. Since it now ends between items, it unloads the whole job.
- A file that only the user's `atexit` handler, or the `__del__` of an object that something keeps, would close stayed empty. Now a job fails if a descriptor that
  treefold cannot flush is still open after all closing, and such a handler or object exists.

Python's files had the same list of known writers. Now any library's object with a `close` around one counts, but for a few that are known to pass writes on,
and so does any `__del__` that can name more than `close`.

## What it costs

A job that keeps a SQLite connection or a bare descriptor open fails with its worker, and cannot have a checkpoint, until it lists the file in `ignore_files=`.
`speculate=True` no longer rescues a job from a stalled item whose worker has an unfinished file.

Milliseconds for a repeated call of 8 items on 3 workers: medians of three alternating runs, on four cores of a machine with a load of 55 on 32.
A task that leaves no file open does no new work. The second row is within that machine's noise, and does not rule out a few milliseconds.

| `fn` | f0e4781 | Now |
|---|---|---|
| `abs` (300 calls) | 17.3, 19.5, 16.5 | 18.7, 16.7, 17.4 |
| Appends to a log that it keeps open (20 calls) | 36.2, 31.0, 20.8 | 34.6, 34.7, 29.2 |

## Four exemptions that lost output

| At first spared | Now |
|---|---|
| Any file that is also mapped | Each `mmap` object explains one opening of its file, and a further one counts. Duplicates are told from openings by flipping `O_NONBLOCK`, which they share. |
| The worker's `$TMPDIR` | It counts, since `fn` may return paths there. Only a bare descriptor from `mkstemp` does not: Python opened it, and many programs never close it. |
| A library's object with no `close` | It counts if it has a `flush` or a `__del__`. To count every holder would fail jobs that keep a `csv.writer` (reasoned). |
| A holder that hides from the collector | It shows in the reference count of the file, or of its bound method. |

A library's object with none of `close`, `flush` and `__del__` is still taken to hold nothing back.

## A program that is fed by its descriptor

A `Popen`'s program counted as fed only after a `write` of its `stdin`. One that got its input by `os.write`, or from another program, was killed once it had rested for 1 s, and its output was lost with no error.
Such a writer needs the descriptor, so a call of `fileno` now counts as a write. At worst, that refuses a job whose program has no output.

| Other option | Why not |
|---|---|
| Count every program on a pipe | A server that is never fed, and ignores the end of its input, would fail its job after 15 s. |
| The pipe's time of change | A write left it as it was, on Linux 7.3. |
| inotify on the pipe | It saw the write, but each worker would need an instance, and a user has 128 by default. |

A writer that finds the pipe under `/proc` is still not seen.
