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

None of these is traced or mended, and no limit was changed. `rows_are_there` was never tried.
We first put the excess memory down to starved nodes, which was wrong. Before the release [it showed once, by 1 MB](open-bugs.md), so it is probably a regression. The nodes' own figures stayed within the limit, so they miss something or see it late.

## The simulator

10,000 new seeds ran at c2edeafa, from all ranges in turn (`--mixed --first 2000000`). We had planned 100,000, which take about 30 core-hours. Seven failed, and none by wrong bits or a lost save.

| Seed | Verdict | Cause | Outcome |
|---|---|---|---|
| 408059083 | A hang | Under `on_error`, the verdict waited for a node that had not tried the item. That node had let a retry expire, so each retry went to the other, 69 times. | Mended: such a node is not waited for. |
| 900058932 | A hang | The checker's. The first value came from a leaving node, and the job rightly waited for its kind. | The checker counts that value. |
| 75059044 | A hang | A bad item waits for a second node. Two have broken links, and the third keeps the job in its queue. | [Listed](../docs/known-issues.md) |
| 50058935 | A wait with no owner | It lasts for one decision, and the job ends rightly. | Listed |
| 800058823, 100058899, 500058975 | Needless errors | Not traced | Listed |

## The cases

534 programs that treefold once got wrong ran at c2edeafa, at a load of 140, and five more need a newer Python. Twelve failed.
Eleven are among [those that failed before](faults-by-cause.md#the-older-cases). The other is `warm_ranks_survive_calls`, whose ranks are started again in each call.
