# Where the soak's seconds go after a loss

Seed 3000003 had [broken `goes_on_without_the_lost`](long-repairs.md#the-next-run) by 0.4 s and more, and nearly `no_hang`. We guessed that losses were noticed late. They were not.

## Runs

Each had six nodes and four drivers, but for the last, which had two drivers. All were on the same eight cores of a busy machine. No result had a wrong bit.
The aimed runs replaced the random faults by the episodes that had broken the check, about every 20 s: five nodes killed, or one cut off beside one that raises.

| Commit | Seed | Minutes | Faults | Results | Verdict |
|---|---|---|---|---|---|
| 8c6dbd41 | 3000003 | 30 | 195 at random | 796 | Passed all 39 checks. The least slack was 1.9 s, and the most calm seconds 26 of 60. |
| 8c6dbd41 | 3000011 | 6 | Aimed, both | 122 | **Failed** `goes_on_without_the_lost` in 2 of 18 episodes |
| 8c6dbd41 | 3000021 | 8 | Aimed, five killed | 135 | **Failed** it in 4 of 21. The most calm seconds were 59. |
| The change of 2ca9004d | 3000021 | 8 | The same | 124 | **Failed** it in 6 of 21, and `no_hang` twice, with 71 and 72 s |
| 2ca9004d | 3000004 | 8 | At random | 258 | **Failed** `finishes` and `saves_are_kept`, in one call |
| 2ca9004d | 3000005 | 8 | At random | 129 | **Failed** `goes_on_without_the_lost` in 1 of 4, with five nodes killed |
| 11871469 | 3000006 | 3.5 | `--only "saving driver killed" paused` | 29 | **Failed** `finishes` and `saves_are_kept`, at 1 of 15 kills |

The second run, the simulator and tests shared the cores during about half of the first. The two runs of seed 3000021 ran side by side.

## The seconds

| Step | Measured |
|---|---|
| A killed node is given up | 0.1 s or less, in 4 jobs |
| A paused or cut off node that had mapped is suspected | Median 1.5 s and most 2.6 s, in 34 jobs. The manual says about 2 s. |
| The same, by a caller whose job that node had turned away | Its next job waits afresh, and its broadcast with it. That took 2.6 s with two soaks on the cores, and ended 5.8 s after the fault. |
| Waiting for cores, repairs and mapping | All the rest |

## Two causes that are mended

| Cause | Record | Simulator, before and after 2ca9004d |
|---|---|---|
| On a shared node, a finish is doubted by one item's time. That was taken from the hint's mean, which one wrong cost made longer than all the work left. It is now at most the longest item so far. | One survivor mapped alone for 45 s, while two sets of five new nodes got nothing. | Twenty wrong hints and a loss: 27 to 57 s, then 25 to 30 s. With no hint, 24 s. |
| A short call's equal share was reckoned from the cluster that it began on. After a loss it never had that, so its head start never ended. Orders now carry the count. | One caller had both cores for 5 s, and three had none. | A call of 30 core-seconds, one of four on two cores: 16 s, then its fair 57 s. |

The second keeps the manual's promise of equal shares, but does not help the check: with equal shares the first job may end later.
Both jobs that broke `no_hang` began 2.5 s later than in the run beside it, and met a sixth loss of five nodes.

## What the check still accuses

With five of six nodes killed, it failed in 11 of 51 aimed episodes. We traced seven of those, and the one of seed 3000005. Jobs kept mapping on the survivor in each.

- In one, a job of 80 core-seconds had a higher priority, and rightly took both cores. No engine could pass that.
- In the others four callers shared two cores, and each had more work, often a chain's repair, than its share could end in 10 s.

In the failed episode with a node cut off, a job of higher priority also had most cores, and another ended 0.1 s too early to count. The check is unchanged.

## A kill just before a call returns

A finished call [does not resume](files-that-items-left.md) if a log that its items added to has grown. The soak's record of attempts is such a log.
A call counted as finished once all its items were saved. At seed 3000004 its caller was killed 4.5 s after that, before it had returned. Since 11871469 its total has to be saved too.

At seed 3000006 the kill came 0.18 s after the last save, in a call with `out=`, and the restart was refused. **That is not mended.** The save is kept, and the error names `ignore_files=`.
Nothing on disk says whether a call has returned. A marker would narrow the gap, but a kill just after the return would still be refused.

## The closing run

Seed 3000003 ran for 30 minutes at 3f345e7c: 991 calls, 195 faults and 763 results, all with the right bits. It kept 38 checks, and **failed `saves_are_kept`** in one of four restarts.

That check was wrong. The soak makes a node sick by a file that items look for. Workers had read it, it was gone two seconds before the save, and the restart began afresh and named it, as the manual says.
The check now passes over a restart whose every difference is such a file, on a host that had that fault during the job. A second reader confirmed the cause, and tightened our first version, which excused any host.
The same record passes with that check. The soak was not run again.
