# Checks that were loosened after they failed

What became of each. The K numbers are those of the list of known bugs at b040fc4. K45 and K47 were never looser.

**K32, restored.** `model_once_by_report` no longer multiplies by a node's lives. It failed because a checkpointed call's report summed nodes by address;
[each life now has its own row](bugs/restarted_node_summed_in_the_report.md). "No partial" is still excused if every item was resumed, since such a call uses no node.

**K33, restored.** `one_partial` has no excuse for a node without a core. The product took such a node's items after 2 s, and with `rebalance=False` now waits at least 10 s, which no soak item holds a core for.
The excuse for a node that turned the job away is the check's first form, and the contract's exception: the job goes ahead on the others, who then hold two subtrees.

**K34 and K36.** See [the bug behind them](bugs/partials_that_wait_pass_the_peak.md).

**K35, restored for the map, and replaced for the round.** The map's case has its 20 ms items and its plain assertion again. With `rebalance=False`, lost work that is worth 16 further pieces now never goes to one node.
In the round the old check was wrong: its items take no time and a piece takes 2 s, so it demanded a repair that is seconds slower (journal/health.md), and the opposite of `test_layout.py`.
Its six cases now run twice, each with one exact expectation and no "or": items of 1.5 s must be shared, and the old ones must all go to the sibling's holder.

**K37, restored.** The driver sends at most one model, with no allowance, and every item of a long list spills again. [The product was mended](bugs/late_nodes_cost_the_driver_a_model.md).

**K38, restored.** The cache is a quarter in all, with only the last large inputs beyond it, in the product, the manual and `within_memory` ([the bug](bugs/cache_grows_with_callers.md)).

**K39, restored earlier.** `striped_if_elementwise` has no excuse for a work array. Lists may be "gathered" as well as "whole": that way did not exist when the check was written, and neither is striped.

**K40, replaced.** The old check was wrong to require that no node *lists* a killed caller's job after 10 s. A kill and a firewall's reset reach a node as the same event, `driver_closed`.
So that check throws away all that a job has mapped whenever a reset lasts 10 s, which the manual and `test_a_lost_callers_job_stops_mapping_and_is_kept_for_as_long_as_it_took` forbid. No product passes both.
What it stood for is that a dead caller frees the cluster, and that keeps the old limit: `test_ten_seconds_after_its_caller_is_lost_a_long_job_keeps_no_core_or_memory_from_another`
has a job of a minute hold 7 of 10 GB, and 10 s later another must run on every core in that memory. The kept inputs go to disk. In the soak the 10 s still hold for every job that ended, and for any running item of a killed caller.

**K41, replaced.** The flat 900 s was wrong: the manual forbids stopping an idle first item before 600 s, or its retry before 1,200 s. The simulator waits only for the rest of that allowance, only if it explains every late job,
and clears the nodes' coming hangs only once one item has hung twice, where it did at the first.
Never to clear them was tried: in seed 14086 one item then hangs on node after node, with a wait that doubles each time, which the manual allows and no run can wait out.

**K42, narrowed.** "Mapped twice" and `OutOfMemory` are in [their bug](bugs/sick_nodes_error_hides_lack_of_memory.md). A too-small node or a raced merge turned "one partial" off for the whole job.
Now only the pieces with that node's or that merge's items are left out, and those of the node whose items were raced, even if it won. They are repairs, which the contract excepts; the check before that was wrong to count them.
Nodes with too few GPUs are still skipped for `OutOfMemory`, since they cannot run the job whatever their memory.

**K43, replaced.** No seed is hard-wired (760 had already stopped catching the plant). The other plants must show in the first 400 seeds, as before. Blame on sick nodes' word has four written-out scenarios,
and each must pass without the plant and fail with it, where one seed of 400 used to do.

**K44, replaced.** The old check was wrong. To stay under 1.2 results after a kill at 0.3, the driver has to keep the cells of the lost attempt beside those of the new one. Both checks were run on both products:

| `Reduction._still_right` | The old check | `test_every_cell_holds_the_same_attempt_after_a_loss_in_mid_round` |
|---|---|---|
| Keeps every chunk, as it did then | Passes, with 1.01 results | Fails: the answer is no sum of any attempts |
| As it is | Fails, with 1.36 | Passes |

A deterministic `fn` could meet 1.2 if digests of the two attempts were compared, which is work on speed. Without that the least is 1.3, and the bound has the old 0.2 over the least. Where no piece is lost the old 1.2 holds for the result's bytes. That test cuts nodes from each other, so what the driver has to relay comes on top, as measured.

**K46.**
- 099368c: six of the nine cases have their 81.7 s again, or 79. Three take 83 to 86 s, where no hint announces the long items. They are expected failures, and real ones from 87 s. The cure is work on speed; the README lists it.
- aaef5c1: not restored, as the cost of a fix; the check that writable tiles with halos stream went with it. The old one required writable records that two items share to stream, which hid a write from the other item or ran the job again in secret. They now travel once to each node, as the manual says, and the bound is 1.1 times their size.
- 5cdeea6 expects another outcome, as exactly. 0292137 is in a benchmark that only prints. 8f2e492 and 9dd7609 changed no assertion: they keep earlier tests' heap and caches out of the measurement.

**K48.**
- `no_hang` keeps its 150 s, as faults last up to 70 s. At most 60 s of a call, and 5 ms for each item's spill, may now pass with no fault in force.
- `goes_on_without_the_lost` needs a job that began during the fault and mapped items, or that did lost work again.
- `impure_fn_is_caught` accepts no warning. An error that blames an item goes to `sick_nodes_end_no_job`, which fails it.
- An overlap is excused for 3 s after a fault, or for as long as it lasted, up to the old 5 s. TCP's back-off keeps a node silent that long.
- "Once" is exactly one model by the report, under any fault. By the kernel it stays 1.1, which covers headers and [what a damaged frame wastes](bugs/damaged_frames_resend_a_fifth.md).
- A memory peak still needs two samples. One sample reads the processes in turn, and counts twice what moves between them meanwhile.

**A check that was wrong.** `test_nothing_is_left_behind[timeout-whole_round]` failed about 1 run in 6 on a busy machine, at b040fc4 too. It showed that the last hop had not begun by the driver's bytes, which were to stay under 1 MB.
In 12 s on links of 1 Mbit/s the driver suspects nodes, and got 0.2 to 1.2 MB with nothing relayed; by reading, those are the padded answers to its challenges. After a timeout the check now requires that no node has yet received one partial's worth of bytes, by the kernel. No root exists before that.

**A check that raced the clock.** `test_the_timeout_is_the_whole_calls_and_keeps_what_was_saved` needed new workers to start and a stage to be saved within 2 s, which nothing promises, and failed once at a load of about 45.
Its timeout and its items are now both five times as large. The assertions are the same, but it no longer shows that the first save comes within 2 s.

## Checks that changed after f0e4781

| Check | How it was looser | Now |
|---|---|---|
| The simulator's memory limit | It excuses an interpreter whose workers have all been killed, until they exit. | Kept, since killed workers have never counted either. Without the excuse, seed 450000008 fails in those 3 ms, while the node has paused the worker that grew. |
| Nothing is left behind | It subtracted idle interpreters by the scheduler's own count, so one that never ended passed. | Restored, after their idle minute. |
| `NoNodesLeft` is justified | Any moment after the first minute would do, if the driver then had no link to a fit node. An early verdict passed, and so did a driver that failed to dial. | It goes by the nodes' lives, and catches a planted verdict at 50 s. |
| A node that was set aside is asked before a stand-in | With sections, the test's node was only failing, and never set aside. | It has both cases, and asserts each premise. |
| A short call's head start | Only the smallest of the other shares was compared. | All are. |
| Seeds with streams | 10 of each range ran, not 15. | Restored. |
| Late nodes get the model from a peer, a waiting job does not take its memory between sections, and a node that sits out is not lost | These went with the stages. | Rewritten in `tests/core/test_saves.py`. |
| numpy scalars in a log record's `extra` | It went with the old format. | Rewritten. |
| Every node maps before half of a stream has come | A patch held the stream back, in place of a slow link. | One case has the slow link again. It passed 11 of 11 runs at a load of 120 to 225 on 32 cores. |
| No overlap when a node leaves while items are mapped again | Its script stopped at a variable that only nodes have. | Rewritten as `tests/faults/test_leaving_in_a_repeat.py`, which requires that a repeat has begun. It was not run on the code that had the bug. |
| 26 killed scripts | They went with the tracking of a script's own writes. | 25 are in `test_killed_scripts.py`: 4 are right and 21 refused. |

One could not be restored:

- The script whose rounds append to files that it reads gave 288 for 192, with no error. f0e4781 required 192. It has [since been refused](files-that-items-left.md).

## Three checks of sections

- The first of eight sections is to arrive within a quarter of the job. On six nodes with noisy costs it came at 34.6 s of 128.0, from 28.4 s of 124.3 before 5ce2c032, and that row was allowed a third.
  A node whose first items were long seemed late, and what was taken back left it four partials in one round of 400 MB. The wait now allows for eight rounds' time, within the cadence's limit. It is 28.4 s of 124.4 again, and the row requires a quarter.
- The simulator checks what a kill would lose under churn too.
- Its check for one partial skipped jobs with sections. A node there rightly has one for each span that it is dealt. So in a healthy job it now requires one round a section, and without `rebalance` that no item moves unless it was overdue.

## Sixteen checks that were loosened between f0e4781 and 90993cce

Each was read again after e7ff702b. Nine are as strict as they were, or bounded by their cause.

| Check | Now |
|---|---|
| Items that a checkpointed call maps | Restored last. The count is exact again, with no excuse for a silent node, since those tests now [suspect none](steady-tests.md#a-long-patience). |
| The simulator's `NoNodesLeft` | Restored. A node that lives counts, however it is cut off. |
| The soak's `saves_are_kept` | Restored. It has no excuse. |
| The simulator's limit for a hang | Restored. A bad item has only the tries that `retries` gives. |
| Attempts never overlap | Restored, under the product's own patience |
| The simulator's partials and repeats | [Bounded by their causes](simulator.md#owners-of-waits-sites-and-checks-that-were-restored) |
| Streams over a slow link | One case has it. |
| A log record comes once | Restored |
| A job resumes although its log has grown | Restored, by a change of the product |

The other seven are still looser. The first six need a change of the product, so no edit of a test restores them.

| Check | What passes that did not | What holds it |
|---|---|---|
| Killed scripts finish | Most are refused with `InputChanged`. | Each row but one has one exact outcome, and a refusal is a strict expected failure. |
| A node keeps to its memory while an item grows at full speed | An overshoot while the node waits for a core | The paced case must pass. The one at full speed runs, and may fail. |
| A repeat that writes the same bytes costs no save | A refusal, if no close was seen | A strict expected failure. The empty marker passes again. |
| A resumed round does not find later rounds' files | It finds them. | A known bug's script |
| Nodes go on whenever the caller is paused | They stand idle after an early pause. | A known bug's script |
| `read_checkpoint` gives all that is saved in a row | It gives only what has been merged. | A strict expected failure |
| `.ci/run` runs every layout, and every test with the libraries and on the newest Python | Faults of one layout or environment | `.ci/full`. Those runs would take several times [the time that CI has](test-time.md). |

## Checks that changed with the six rules

A reader who had written none of them went through each change to an existing test or checker. Most are as strict, or follow [a rule](faults-by-cause.md) and have a test of its refusal.
Two were restored: a simulator's seed that had gone with the mending of probes, and an unlock before the close in the tests of a lock's file. These are still looser.

| Check | What passes that did not | Why it stays |
|---|---|---|
| Two tests of a probe in an outage have 2 items, for 100 and 10 | A probe that never gets its turn among retries | At a load of 200, three of four cases failed at the old sizes. The one that was tried on e7ff702b failed there too. |
| A call's timeout keeps what was saved | A first save after 36 s, and at a third try, where it had 10 s | Nothing promises that time, and a loaded machine came near it. |
| A thousand jobs leave a node as ten did | 900 s, for 300 | It bounds memory, and took over 300 s under load. |
| Files that harm no node [have a long patience](steady-tests.md#a-long-patience) | A false suspicion of a node, under those programs | Some of them crash workers, but none pauses or kills a node. The tests of false suspicion keep the defaults. |
| The simulator heals all nodes if the first is of another kind | A survivor that could imitate the job's kind, and does not | `test_an_abler_node_joins_in_and_finishes_as_the_jobs_kind` has one such case. To narrow the excuse needs a sweep. |
| Workers' builds may differ in their sources' folder | A refusal, if the folders' names differ in length | The changelog has it. |
| Scripts of known bugs that have no ordinary test | A set-up's slow commits, and a tunnel's reset that drops values made from irreplaceable ones | Both scripts passed once more. The first's cause is deleted, and the node's half of the second has a test. |
