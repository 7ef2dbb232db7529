# What a repeated call need not do again

## Problem

Solvers repeat a call thousands of times, with a changed model. On one node of 8 workers a call of 8 numbers took 29 ms, where Ray takes 13 and a pool 1.3. With a changed 20 MB model it took 91, for MPI's 7.
The aims were 6 and 15. **Both are missed.** On one node, those calls now take a little over half as long as they did.

An earlier trace of one call of 23.4 ms found no wait and no hot spot:

| Step | ms |
|---|---|
| The caller packs and launches | 3.8 |
| The driver's loop builds a coordinator and sends the job | 3.3 |
| The node admits it and plans 8 tasks | 3.8 |
| A worker sets up (1.1), loads (2.3), maps (0.8) and checks | 5.0 |
| The node takes 8 results, and one more task merges them | 4.0 |
| The node reports, and the caller finishes | 3.6 |

## A call that stands on the loaded job

Our own trial, which keeps the loaded job, is commit e86a2426.

An earlier prototype kept the job, its tasks and its workers, and sent one message for each repeat. It took 5.5 ms, and 3.7 if workers did not load the job again.
It had no faults and no changed model. Nor did it pack, and packing is what finds a changed global, default or variable. So a sound version has a floor of about 9 ms.
One that was built on `imap`'s goals took 16 to 18 ms a step.

We built the worker's part. If the next job's manifest and variables are the same, the worker keeps its loaded objects, and maps the new arrays over the old ones.
A small call took 16.6 ms for 17.6, and one with a changed 20 MB model 55.9 for 57.6. Both differences are within the noise. And it gave wrong answers after an array had been edited in place:

| `fn` reads the array through | Loaded anew | Kept |
|---|---|---|
| Its name | Right | Right |
| An object whose `__reduce__` derives a field from it | Right | Stale |
| A cached function | Right | Stale |
| `jax.jit` of a function that captures it | Right | Stale |

Two of these could be refused by looking at the pickle. The last is a library's hidden state, keyed by a function's identity. So only jobs of plain data and numpy could stand, and those load in about a millisecond.
**We left it out.** Each call is still a new job, and only guesses carry over. A wrong one costs time, and no stale value is possible.

The driver's and the node's parts were not built. They hold the rest of the gain: by the trace above, about 8 ms in the coordinator, the admission and the job's end.

## What was built

One local node of 8 workers, on 32 virtual cores with a load of 40 to 80. The versions had clusters of their own, and took turns in three blocks of calls. Every answer was checked.
Figures are median milliseconds, with the range of the blocks' medians. **Only figures in one row can be compared,** since the load changed them by up to nine times. No peer ran beside them.

| All changes together | Before | After | Ratio | The aim's ratio |
|---|---|---|---|---|
| 8 numbers | 130 (124-145) | 70 (63-75) | 0.54 | 0.21 |
| With a changed 20 MB model | 322 (302-368) | 180 (149-204) | 0.56 | 0.16 |
| And a 20 MB result | 605 (551-653) | 340 (281-391) | 0.56 | |
| 32 items of 10 ms | 251 (230-260) | 219 (197-231) | 0.87 | 0.53 |

Each change below is measured on top of the earlier ones. The last column has its prototype's ratio, from a quieter machine.

| Change | Call | Without | With | Prototype |
|---|---|---|---|---|
| Shares | 32 items of 10 ms | 78 (71-121) | 67 (60-95) | 0.79 to 0.82 |
| | 8 numbers | 19.6 (20-20) | 19.3 (19-21) | |
| First leaves made in place | 16 partials of 100 MB | 636 (482-809) | 449 (381-611) | |
| | 8 partials of 20 MB | 634 (578-672) | 654 (535-704) | |
| No copy of a Window behind a wrapper | 128 Windows of 16 MB | 786 (684-1,077) | 734 (617-988) | 0.72 |
| Old models | A changed 20 MB model | 75 (63-199) | 59 (55-181) | 0.69 to 0.83 |
| | 200 MB | 380 (326-392) | 323 (294-381) | |
| A private node copies from its caller | 20 MB | 59 (55-181) | 51 (45-139) | 0.63, with larger blocks |
| | 200 MB | 323 (294-381) | 170 (110-195) | |
| Small blocks ride with the job | 8 numbers | 18.9 (18-20) | 19.3 (15-22) | |
| The caller reads the result itself | A 20 MB model and result | 463 (405-550) | 333 (291-348) | 0.77 |
| Light items | 8 numbers | 163 (127-202) | 80 (78-84) | |
| Patches are looked for in C | `fn` names scipy, pandas, torch and Devito | 243 | 230 | 0.83 |

The first leaves of 20 MB, the Windows and the small blocks show no gain beyond the noise. The last row is one run of each, side by side. In it the caller's processor time fell from 84 ms to 56.

**Several nodes gain nothing** on a small call. With one worker and one item a node, and a changed tiny model, 4 local nodes took 174 ms (172-178) before and 185 (184-188) after.
With 16 it was 379 (242-412) and 339 (293-378). We did not run 100.

- **Shares.** A worker's first task used to end after one item, since the second might undo a change. In a worker that has served another call, the checks now look there without ending the task. With that, a node can size the first tasks by the last call of the same code and count.
  It does so only if those items were short, wrote nothing and had small values, and for at most 64 items.
- **Light items.** Shares alone gained nothing for 8 numbers, which surprised us. A trace showed that the call never counted as light: an item's time included its task's fixed cost, which is over 1 ms on this machine.
  So each repeat woke every worker, and the tasks stayed too short to show otherwise. Workers now time the fold by itself.
- **Old models.** Their blocks go once two later calls of that code have ended, so pages are reused from the fourth call on. To reuse them from the second, a node would have to drop a model before it knows that the next differs.
  A block that any other recent call has used stays, or a loop over three frequency bands would never hit the cache.
- **A private node copies from its caller,** with `process_vm_readv`, and checks the digest as usual. To let the caller write into the node's memory would need no permission, but a paused caller could then overwrite a block that had been checked.
  A digest is an oracle for memory that can be read, so the node reads only the process that started it, and only if that alone has its key. We do not call `PR_SET_PTRACER`, which would open the caller to every worker too. So under Yama's usual setting this gains nothing.
- **Small changed blocks ride with the job,** but only to a lone node. To several, they would leave the driver more than once.
- **First calls take none of these ways.** Most would gain from the last three. We could not run enough of the tests to change every call.

## On a quiet machine

One node of 8 workers on 32 idle cores. The versions took turns three times. Figures are median milliseconds, with the worst run.

| Call | `e7ff702b` | `caae00b2` | Peer | Aim |
|---|---|---|---|---|
| 8 numbers | 29 | 20 (25) | A pool 1.6 | 6 |
| With a changed 20 MB model | 87 | 46 (57) | MPI 6 | 15 |
| With a changed 200 MB model | 271 | 84 (118) | MPI 41 | 50 |
| 32 items of 10 ms | 79 | 71 (73) | MPI 40 | 48 |

## Tried earlier, and not taken

| Trial | Factor | Why not |
|---|---|---|
| Blocks of at least 2 MiB | 0.87 once pages are reused | A small edit would resend more |
| Caching the mount table and failed imports for a second | 0.92 | Not exact |
| No compression on loopback | 1.03 to 1.30 | Slower |
| Pinned workers, and huge pages for the C heap | 0.92 at best | Near the noise, and the first call was slower |
| Keeping more result pages | 0.96 | Near the noise |

## Not tried

- `imap` and calls over a `Persisted` get the shortcuts for inputs, but no shares.
- The pages of large results are made again in each call. [Windows of 1 MB](the-slowest-inputs.md) were tried later.
- Plans for the round are not kept. On many nodes, a small call still pays a transfer and a merge at each level of the tree.
