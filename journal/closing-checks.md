# The closing checks: soaks, seeds and cases

[An independent record](record-of-the-new-features.md) and [the timings](whole-inversions.md) have their own pages. `.ci/full` and the cases of speed were not run.

## The soaks

**All three failed, though every result had the right bits.** Each lasted 30 minutes. The last two ran side by side, with nothing else on the machine.

| | 7009113, six nodes | The same | 7010271, eight nodes |
|---|---|---|---|
| Commit | c2edeafa | 774eb401 | 774eb401 |
| Cores | 7, shared, at a load of 140 | 16 | 16 |
| Calls, and results | 377, 296 | 1,217, 913 | 1,577, 1,244 |
| `within_memory_by_kernel`, of 1,000 MB | 24 of 9,898 samples, up to 1,048 | 83 of 9,998, up to 1,061 | 98 of 13,172, up to 1,060 |
| `no_hang` | 10 of 396 | 3 of 1,236, of 165 to 182 s | Kept |
| `chains_grow` | 4 of 217 | 2 of 803, of 156 and 498 s | Kept |
| `chains_are_freed` | Kept | 50 of 1,436 | Kept |
| `goes_on_without_the_lost` | 4 of 14 | Kept | 1 of 9 |
| `only_changes_travel` | Not tried | Kept | 1 of 38 |
| `finishes` | 1 of 297 | Kept | Kept |

No limit was changed. `rows_are_there` was never tried.
We first put the excess memory down to starved nodes, which was wrong. It is now [traced and mended](bugs/full-nodes-passed-their-memory.md).
The records were not kept, so these are causes found since, and not proved to be the soaks':

- `chains_are_freed` broke in 17 of 158 samples of a short soak whose callers had the collector off. An `imap` over the chain had raised. The error of a failed call is in a cycle, and its traceback keeps the frames with the handles, which is a [known issue](../docs/known-issues.md). The cycles go through `Job._exception`, the frames of `_map_reduce` and `_values`, the unpickled traceback's `Loader`, and a callback in `Persisting.pack_as`.
- `only_changes_travel`: [a caller's latest model was taken for an old one](bugs/the-latest-model-was-taken-for-an-old-one.md), which is mended.
- `chains_grow` is not traced. With light jobs, 150 links under faults kept it.

The long soaks have not run since these mends.

## The simulator

19,000 new seeds ran, from all ranges in turn: 10,000 at c2edeafa (`--mixed --first 2000000`), and 9,000 later (`--first 2100000`). We had planned 100,000, which take about 30 core-hours.
Fifteen failed, and none by wrong bits or a lost save. One left a file cut short. All pass now, and are in `tests/core/test_simulator.py`.

| Seed | Verdict | Cause | Fix |
|---|---|---|---|
| 308061886 | A file is cut short | [A recalled node's piece hid the cut](bugs/a-recalled-nodes-piece-hid-a-cut.md) | The item is mapped once more |
| 550061879 | Out of turn | Runs of an `imap` were withheld for repeats before pulls were given up. So a run whose pull had just ended still counted as on its way. | They are withheld afterwards |
| 125061770 | `ValueError` | A slow relay was measured again, which forgot the only flow that told of its slow source | All rates are read first |
| 408059083 | A hang | Under `on_error`, the verdict waited for a node that had not tried the item. That node had let a retry expire, so each retry went to the other, 69 times. | Such a node is not waited for |
| 500061786, 225062017 | Hangs | Under `on_error`, a retry raised, and its stand-in was held back. It counted as never begun, so the node seemed busy with other jobs, and was waited for. | Such a retry is no lease |
| 75059044 | A hang | A verdict waited for a node that had the job in its queue. The node no longer heard the driver, so the jobs ahead never ended there, and it had no orders to leave unanswered. | It gets orders every 30 s, and so goes silent |
| 350061783, 100061889 | Waits with no owner | The last node had left this job, and another job kept it up. The wait was right, but had no name. | The job says that it waits for a node to take over |
| 208061840, 800058823, and the older 87117692 | A needless `WorkerCrashed` | Under `on_error`, `fn` raised everywhere, so the job had to fail. It blamed a crash that the item's retry had not repeated. | An item that has reached a stand-in is not blamed for earlier failures |
| 500058975, and the older 500018529 | A needless `OutOfMemory` | A bad item was too large for one node. It then had one try on each larger one, and the first node's error. | Failures where it has room are judged as any others |
| 100058899 | A needless `JobError` | A repeat needed a node with the inputs. Only the first was sent them, and its link was broken. | While no byte arrives, twice as many are asked every 10 s |
| 900058932 | A hang | The checker's. The first value came from a leaving node, and the job rightly waited for its kind. | The checker counts that value |
| 50058935 | A wait with no owner | The checker's. It asked what the job waited for in the very decision that ended it. | That decision is exempt, as one that fails the job is |

For 500018529 we first gave the item only its retries on the larger nodes, and then raised its own error. That failed a job whose `on_error` should have replaced the item.

Seven of the 9,000 had no verdict when their run was stopped, and it did not record which. Seeds go out in batches of four, so two slow ones would explain that.
We played the 73 that have 30 nodes or more, and 72 passed, in at most 35 s of processor time each. The other is 508061848, an `imap` of 2,048 items on 1,000 nodes with links of 277 kB/s.
It is no livelock: it delivered about 12 runs in each 20 s, and we stopped it at the 69th. **It has no verdict, and a second slow seed has not been found.**

With these mends, 4,487 of the 9,000 ran again, each with a limit on its processor time. All but 508061848 passed, in at most about 35 s. The others have not run again.

## The cases

534 programs that treefold once got wrong ran at c2edeafa, at a load of 140, and five more need a newer Python. Twelve failed.
Eleven are among [those that failed before](faults-by-cause.md#the-older-cases). The other is `warm_ranks_survive_calls`, whose ranks are started again in each call.
