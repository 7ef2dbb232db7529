# The last check

## Soaks

8 nodes and 4 drivers at a time, on one busy 32-core machine, judged by the checker of c4632dd.
c4632dd lacks d87ce22's fix to an item's last try.

| | d87ce22, 18 minutes, seed 830417 | c4632dd, 30 minutes |
|---|---|---|
| Calls | 4,028 | 7,107 |
| Drivers | 18 | 27 |
| Results | 3,234 | 5,716 |
| Results after a fault hit the job | 462 | 805 |
| Faults | 199 | 325 |
| Longest result, s | 41.5 | 21.6 |
| `same_bits` | Kept in 3,234 | Kept in 5,716 |
| `writable_result` | Kept in 3,234 | Kept in 5,716 |
| `no_hang` | Kept in 4,046 | Kept in 7,134 |
| `finishes` | Kept in 3,227 | Kept in 5,704 |
| `goes_on_without_the_lost` | Kept in 4 | Kept in 12 |
| `nodes_come_back` | **Broken in 3 of 272** | Kept in 509 |
| `errors_explain` | Kept in 447 | Kept in 756 |
| `exception_named` | Kept in 154 | Kept in 266 |
| `crash_named` | Kept in 143 | Kept in 274 |
| `crash_tried_twice` | Kept in 29 | Kept in 65 |
| `refused_at_submit` | Kept in 142 | Kept in 211 |
| `timeout_bounds` | Kept in 165 | Kept in 277 |
| `cancel_stops` | Kept in 185 | Kept in 347 |
| `model_once_by_report` | Kept in 25,381 | Kept in 44,901 |
| `model_once_by_kernel` | Kept in 280 | Kept in 592 |
| `driver_link_spared` | Kept in 718 | Kept in 1,394 |
| `striped_if_elementwise` | Kept in 3,059 | Kept in 5,443 |
| `only_changes_travel` | Kept in 1,188 | Kept in 2,492 |
| `one_partial` | Kept in 2,424 | Kept in 4,912 |
| `no_false_suspicion` | Kept in 746 | Kept in 1,421 |
| `report_adds_up` | Kept in 3,234 | Kept in 5,715 |
| `progress_ends` | Kept in 1,987 | Kept in 3,540 |
| `progress_flows` | Kept in 194 | Kept in 330 |
| `within_memory` | Kept in 35,951 | Kept in 62,876 |
| `ended_jobs_are_freed` | Kept in 2,357 | Kept in 4,056 |
| `nothing_left` | Kept in 8 | Kept in 8 |
| Verdict | **Failed** | Passed |

**The violation at d87ce22.** A node was powered off for 33 s and restarted. Three drivers used it again within about 2 s. The
fourth took it for silent for about 20 s more, although [failures.md](../docs/failures.md) says that a restarted node is noticed when it listens.
Its results were right. The likely cause, from the record and the code: `_redial_the_silent` counts its 3 s from no earlier than the job's start,
so a driver with only short jobs waits for TCP's next retry. Its first longer job found the node. It was not reproduced apart from the soak.

**A stall at c4632dd, which broke no check.** A striped reduction of 0.6 MB began while one node was paused and another received damaged packets.
It was still waiting 14 s after both faults had ended, and gave the right result 0.5 s after the next fault killed those nodes.
It was not traced, and the record cannot show how long it would otherwise have waited.

## The test of lost relays

Both sets of assertions were applied to the same runs of d87ce22, a third each with killed, paused and isolated relays.

| Engine | Runs | Fail the original (1.5 models) | Fail d87ce22's | Fail only the original |
|---|---|---|---|---|
| Unchanged | 60 | 0 | 0 | 0 |
| A lost relay's children fall back on the driver | 36 | 33 | 35 | 1 |
| One node falls back, in one tree | 36 | 23 | 36 | 0 |
| Every node falls back after the third loss | 12 | 10 | 12 | 0 |

The test is now stricter overall (83 of 84 against 66), though not in every run: with leads above 0.4 models, its bound is above 1.5.
The one miss sent 1.623 models with leads of 0.571. The unchanged engine reached 1.014 of the 1.1 allowed. Reading the survivors' minimum
before the loss, not after, adds 0.005 to 0.12 models to the bound, and changed none of 96 verdicts.

## The list of promises

[soak/promises.md](../soak/promises.md) has a check for each of the contract's four promises, and none contradicts the docs. It leaves out:

- **Three allowances in the checker.** `finishes` excuses `WorkerCrashed` after three worker kills. `report_adds_up` counts mapped items
  only in healthy calls. `within_memory` lets a cache hold 64 MiB even if that is over a quarter. The run of d87ce22 needed none.
- **Promises in neither table:** `ClusterUnreachable`, `NotSerializable`, `RemoteError`, an exception in `op`, Ctrl-C and the report of
  mixed processors, which have tests; and the times to suspicion (1.5 s, doubling) and to forgetting a driver (a day).
- **That `goes_on_without_the_lost` accepts any job's result**, even of one begun after the loss. In the run of d87ce22, all 12 cases of a
  successful job in flight at such a loss also ended before it was undone.

## After the repairs

db763c4 mends the late redial, and a deadlock that fits the stalled round (see [recovery.md](recovery.md)). A 6-minute soak of it, with the seed that had
failed, kept all 26 checks over 1,389 calls. It is too short to show that either case is gone, and the engine's author ran it.

## The source of 11871469

A reader who wrote none of the code recorded calls under faults, and judged them with a checker that imports nothing of treefold.
Six client processes used five nodes of two workers and 1 GB at 500 Mbit/s, and a seventh used three nodes on its loopback. All shared four cores of an overloaded machine.
Nodes were killed, powered off, paused, cut off, reset, slowed and drained, and their packets damaged. Callers were killed, paused and cut off.

Four runs of 9 minutes (seeds 24999, 10563, 18057 and 100) had **5,745 calls, of which 3,913 overlapped one of 850 faults. No promise was broken.**
Files of inputs that nodes had set aside were also overwritten or cut, 275 times.

| Promise | Times checked |
|---|---|
| A call finishes while its caller and a node survive | 5,278 |
| The result has the tree's bits: `map_reduce`, `submit`, `accumulate`, `stream`, `out=`, `checkpoint=`, `on_error`, reads of a `Persisted`, and kept values of `imap` | 3,775 |
| Of those: two callers whose inputs push each other out of the cache | 572 |
| Of those: a class that only sqlite3 holds has the caller's attributes | 53 |
| `imap` yields each value once, in order, up to an error | 212 |
| An exception or a crash is raised with its item's index | 223 |
| An input reaches a node once, by the report, with 2 MB allowed for each fault | 2,647 |
| Only bad items are replaced | 2,647 |
| Of those: jobs drawn with or without a sick node, a bad item and one that fails once | 496 |
| Attempts do not overlap while both nodes answer | 164 |
| One partial a node without `rebalance`, and inputs that are too large are refused, both after the faults | 8 and 4 |
| `out=` is not written after the call, is as it was after a failure, and is old, new or marked after a kill | 257, 67 and 3 |
| A save has each of its items once, and what was reported saved, or a finished round, is resumed | 145 and 112 |
| Items' files are whole after a call with a checkpoint | 48 |
| A drain ends well, and nothing of a closed caller stays on the nodes | 37 and 4 |

Two restarts were refused for a file that items wrote in place, as [the manual](../docs/long-jobs.md#files-that-items-write) allows.
The three longest calls took 61 to 66 s. Each had `on_error` and a bad item while four of the five nodes were dead, and its verdict seems to have waited a minute for them.
195 calls ended with their killed callers, so the record cannot show that they would have finished.
Not tried: GPUs, heads, Slurm, Dask, Ray, priorities, limits on memory, callers of different accounts and separate machines.

On 8c6dbd41, two minutes of the same workload gave two wrong answers, both from the class that sqlite3 holds.

### Found by reading the changes since 8c6dbd41

| Program | What happened | Outcome |
|---|---|---|
| A class that no item uses differs between runs, and is a logging filter or runs in a thread | Every restart began afresh | Mended in b955c10e |
| The same, held by tqdm, `weakref.finalize`, yaml or `warnings.showwarning` | Every restart begins afresh, where 8c6dbd41 resumed | A [known issue](../docs/known-issues.md#jobs-that-fail-or-do-not-resume) |
| A script saves each round's model, or a later checkpoint, beside the first call's outputs | Every restart was refused | 28523f17 takes that refusal out |
| Four items at once find a disk that set-aside inputs have filled, with `retries=0` | The job failed, or `on_error` replaced three sound items | Mended in 70b57ae8 |
| Items leave empty markers, and a node is paused and killed | 12 of 12 restarts were refused, and none of 8 at 8c6dbd41. With a shared lock file it was 7 of 13, and none of 7. | A known issue |

The last row comes from 94 runs of 70b5fcc7 in which a node was paused, woken briefly and killed while items wrote files. No restart resumed over a torn file,
and none of the 14 that only used `tempfile` and renamed was refused.

### Tests that changed

- **The four tests of growing items are narrower.** d808de42 made the item wait whenever its node was late to measure it. With a sleep of 0.1 s in each of the node's ticks,
  the test of a partial that cannot fit then failed none of 4 runs, where the old one failed 3. Since 103abb95 it fails 5 of 12, and the old one 7. Both pass 12 of 12 without the sleep.
  A node that is up to 30 ms late, or has any runnable thread, is still excused.
- **A repeat that puts back the same bytes** is now tested only with a close that is seen. The old row was not wrong: the product now refuses that case, and a new test goes through the orders of two attempts' steps.
- **The simulator's limit for a sweep** was wrong, since one worker could not do the items in it. It is looser by their total time, for sweeps only.
- **The row of classes that a library hands over** was not wrong when 8c6dbd41 narrowed it. 61883114 restores it whole.
- Seed 508001524 left the known bugs and is in no test. It passes.
- The other changes keep or tighten their assertions.
