# A record of every kind of call, under faults

A model that wrote none of the code listed the manual's promises, recorded ordinary programs under faults, and checked the record. Its scripts are not kept.
The checker runs each program again on plain loops and the contract's tree, and imports nothing of treefold.

There were five runs, of 39 minutes in all, from c2edeafa to 8f7be2ad. Each had five nodes of two workers at 1 Gbit/s and four callers, with models of up to 24 MB that changed from call to call.
All shared four cores of an overloaded machine, so speed was not judged.

There were 643 faults, and callers were killed 104 times besides. Nodes were killed, powered off, paused, cut off, reset, drained and sent SIGTERM, up to four at once, or had their workers killed. Callers were paused, cut off and reset too.

## Promises and results

Of 1,319 calls, 724 lost a node or had one sit out.

| Promise | Checked in | Result |
|---|---|---|
| Each item counts once, and the result has the tree's bits | 142 of `map_reduce`, 76 of `accumulate`, 71 with Windows or streams, 88 with ranks, and all below | Held |
| A job finishes while its caller and a node survive | All calls. The slowest took 69 s. | Held |
| An input reaches a node once | Every report | Held |
| `submit` copies its inputs, and a preview has just the items of its ranges | 64 calls, 513 peeks, 8 previews of saves | Held |
| `imap` yields each value once, in order | 58 calls | Held |
| An item's error names it, and follows the earlier values. `on_error` replaces only bad items. | 47 calls | Held |
| Persisted values stay the same, through repairs and released ancestors | 262 calls and fetches | Held |
| A live value is built again from the inputs as they were | 234 calls | Held |
| A cached function follows each call's globals and files | 105 calls | Held |
| `out=` gets those bits, and keeps no mark or staged file | 70 calls, to Zarr, HDF5, maps and arrays | Held |
| Items' files are whole, also a second after the call | 102 calls | Held |
| Saved items resume, unless the model has changed | 148 calls with a checkpoint, 68 of them after a kill with saves | Held |
| Nodes free jobs and values once their callers have gone | The end of each run | Held |
| A submitted run ends with the bits of an uninterrupted one | 91 runs, which printed 545 further results | No result was wrong. 82 finished, 47 of them after a restart. |

Seven runs were stopped after three attempts that saved nothing, as the manual says. A script whose calls are never saved, as with ranks, thus outlives only two losses. **Two were stopped needlessly:**

- One listed the folder of a Zarr array that it had filled with `out=`. The restart took treefold's own staged files for the script's. 55eb9f75 mends that.
- One wrote an input file again with the same bytes, and a call's last save had no digest of it. Probably the node that was asked had just been cut off. Pausing nodes before a call did not reproduce it. It is [a known issue](../docs/known-issues.md).

An older recorder, whose items report each attempt, ran for four minutes at 4a6bdf5a: 170 calls, 13,872 attempts and 100 faults. It found no wrong value, no forbidden overlap, and no excess in memory or in the kernel's counts of bytes.
It flagged 14 refused restarts. The manual prescribes those, since its items talk to a Unix socket.

## The checker

It caught all 20 planted faults, such as a dropped or doubled item, the loop's order, a stale cache, a live value from a later model, a lost save and a hang.

One of its checks was wrong. It expected `read_checkpoint` to give the call that had just returned, but a call that resumes whole saves nothing. The value was exactly that of the next call's first 832 items, which had been saved last. The check now passes over such calls.

## Installing and upgrading

| Check, at c2edeafa | Result |
|---|---|
| The README's demo in a fresh clone, on Python 3.11.7 and Debian's 3.11.2 | Passed |
| Its test command there: the install, the collection and three files | **Failed:** two test files had one name. CI could not see that, since they are in different lanes. It passed with one renamed, as in dc903af3. |
| A small main job from a wheel, and from a `git+file://` URL | The tree's bits |
| The programs on 15 pages of e7ff702b's manual, and its examples but for the GPU's | All ran. The examples, at small sizes, gave their serial digests. |
| 16 checkpoints by b040fc4 and e7ff702b, half of them from killed callers. Two have values of format 2. | All open whole. None resumes, as the changelog says: the call starts afresh, and gives the right bits. |

## Not covered

Object stores, Slurm, heads and gateways, a group's cluster, GPUs, torch's gradients, tight memory, full disks, the loss of unsynced writes, and the limits on time for stopping workers or taking over a run.
