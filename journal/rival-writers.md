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

## Threads

Python's exit joins threads and pools, and a worker may be killed once its task counts. So the task waits. Waiting only at the job's end would keep the overlap
of writing and computing across tasks, but a kill would then lose output that the result vouches for. Pools' idle threads and libraries' own thread classes never end, and are left out.

## Left as they are

- An in-place `op` does not change the caller's `initial`. The returned value is right, and `submit` needs the copy. The API page now says so.
- A cached value with no pickle, such as stale SuperLU factors (112 in the loop, 56 in workers), is made again and not compared. Refusing every such entry of the caller's would refuse
  the manual's own recipe after one serial shot, and any cached client or connection that the script uses too. That was tried: it is one line in `expect`, and refused none of 17 whole programs with caches. Open files are now compared by path. The rest is in the README's known issues.
