# Writes that are safe only in one process

After the nine rules had landed, a model tester compared ordinary programs with the loop. Three kinds lost output with no error.

| Program | Loop | treefold |
|---|---|---|
| A cached `open("r.txt", "w")` | 8 rows | 2 |
| A cached CSV or HDF5 file for each pid, in two calls | 16 rows | The second call's 8 |
| `z[shot] = row`, where a Zarr chunk spans shots | A sum of 208,000 | 102,400 |
| `POOL.submit(np.save, ...)` | 8 files | 0 |

## Emptying and chunks

Both are two writers where the loop has one, so both ask the caller who came first. A rival is another item in another worker:
a retried item is not, and one worker's items take turns. Only a file that is emptied *and left open*, or a chunk that is written *in part*, costs a question.

Weighed and not built:
- Refuse any `"w"` inside a cached function or `setup`. That refuses a loader which stages a copy or keeps a memo on disk, and closes it.
- Ask before every `"w"`. A job that overwrites an output for each item would pay a round trip for each.
- Turn the second `"w"` into `"a"`. Headers would repeat, and it guesses what was meant.
- Lock the chunk. `flock` does not reach all machines on several file systems, nor any object store.

A later call is refused before it empties the file, since the paths travel in its manifest. Two workers of one call are found after their first tasks, so that call's output is damaged, and it fails.
Only Python's `open`, h5py and segyio are seen, and only zarr 3.

## Updates

Items that each added a key to one shelf lost keys, with no error. They now ask the same question. netCDF4, `dbm.ndbm` and an HDF5 file that proves to be unlocked ask as they open for updating. `dbm.dumb` asks at its first change, since readers seldom pass `"r"` to `shelve.open`.
That refused workers that opened an unlocked HDF5 file with `"r+"` and only read. Its mtime cannot tell, since HDF5 writes its flags at each opening, and a list of h5py's writing methods could miss one.
So a task compares the file's bytes, and a file may have rivals or be changed, but not both. One over 32 MiB, or one that stays open, counts as changed.
For Python's `open`, `"r+"` alone cannot be refused, since items may fill their own slots in a volume. A change of the file's size is refused, which covers zip and tar archives.
A user's own lock makes such a job right, but nothing shows which file a lock guards, so that job needs `ignore_files=`.
Reading a file and then writing it anew with `"w"` is not seen. One item there changes what another reads, which is the contract's condition A.

## Programs

A program under `&` was killed with its worker. The task now waits for the worker's new children and orphans. A worker that has had no child since it last looked pays four system calls a task.

Pools and servers never end, so something must tell them from work. Weighed and not built:
- Wait only while it computes. `sleep 1; echo` and an upload both rest.
- Spare one that listens on a socket. `mpirun` does.
- Wait only at the job's end. A kill would then lose output that the result vouches for.

So a program is spared only if `setup` started it, or if it reads a pipe that the worker keeps open, which a script's exit would close too.
Every child of `multiprocessing` has such a pipe, so a `Process` that the user starts is noted as a thread is.

A program with pipes both ways was at first taken for a server and killed, with whatever it held. That it answers shows nothing: `tee` and a solver with a log do too.
Now every program that `fn` has written to is [unfinished](unfinished-files.md). Its input is closed at the job's end, its answers are read and dropped, and it must end.

| Weighed and not built | Why |
|---|---|
| Count it only while it has a file open for writing | A program may open its output only at its input's end |
| Let it finish at the job's end, and forgive the loss of its worker | That loss would stay silent |
| Keep killing one that only rests after 15 s | An upload rests too |

So a job with a true server on pipes now fails with its worker and is refused a checkpoint, until `ignore_files=` lists the program.

Programs on an `os.pipe` and on C's `popen` lost their output in the same way, so any child whose standard input is the worker's pipe counts. Nothing shows the writes to those, so they count as written to.
A `Popen`'s pipe that is written only through its descriptor passes for unused. That program still sees its input end, but is killed after a second of rest.

## Threads

Python's exit joins threads and pools, and a worker may be killed once its task counts. So the task waits. Waiting only at the job's end would keep the overlap
of writing and computing across tasks, but a kill would then lose output that the result vouches for. Pools' idle threads and libraries' own thread classes never end, and are left out.

## Left as they are

- An in-place `op` does not change the caller's `initial`. The returned value is right, and `submit` needs the copy. The API page now says so.
- A cached value with no pickle, such as stale SuperLU factors (112 in the loop, 56 in workers), is made again and not compared. Refusing every such entry of the caller's would refuse
  the manual's own recipe after one serial shot, and any cached client or connection that the script uses too. That was tried: it is one line in `expect`, and refused none of 17 whole programs with caches. Open files are now compared by path. The rest is in the README's known issues.
