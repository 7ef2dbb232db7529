# The timings at 3f345e7c

The question was whether the mends since [965ef0d8](closing-timings.md) had cost any speed. Where commits took turns on one machine we found no clear loss, and changed no source. On [300 machines](full-size.md) it is not settled.
Otherwise idle 32-core EPYC virtual machines ran these. [Performance](../docs/performance.md) has the figures that users need, and `benchmarks/results` each call of the table below.

## The main job against earlier commits

All took turns three times, each with its own environment and benchmark, and three calls on a new cluster. 60 GB of free memory were touched before each. Figures are floors.

| Model | a295d4d | f0e4781 | 3f345e7c | MPI | Aim |
|---|---|---|---|---|---|
| Noise | 1.32 (1.30-1.49) | 1.28 (1.26-1.38) | 1.25 (1.23-1.32) | 1.20 (1.18-1.36) | MPI's, missed |
| Smooth | It does not compress | 0.77 (0.69-0.89) | 0.71 (0.68-0.82) | | 0.6, missed |
| Unchanged | | 0.39 (0.36-0.48) | 0.37 (0.36-0.38) | | |

The gains on f0e4781 are smaller than its ranges, so we claim none. The baseline's `fn` multiplies by a number, and ours by a row.
The host kept the cores waiting for 26 to 189 s in each commit's turn, beside 790 to 1,680 s of work. The first turns had the most, and the worst call of every commit and of MPI.

Trials earlier that day, with no memory touched, had worse calls. A smooth model took 1.44 and 1.57 floors just after Ray, while the cores waited for 258 s. As a new machine's first job, f0e4781 took 2.28, 1.16 and 0.98.
One first call with noise took 1.73 with no such wait, of which the broadcast was 2.57 s. We did not trace it.

## The round of 20 GB had not slowed

We had [believed](large-sums.md#at-full-size) that it went from 14 to 21 s, but those figures came from two machines. These are six calls each of `benchmarks.large_image --rows 40`, two at a time in turn.

| Commit | Seconds | The round | Spilled, GB |
|---|---|---|---|
| 77138599 | 21.6 (20.5-42.4) | 13.8 (12.1-15.8) | 6.6 to 9.9 |
| 0aef22b1 | 16.7 (13.9-20.3) | 13.8 (10.9-17.2) | None |

The 42.4 s were the machine's first job. At 3f345e7c, on another machine, the round took 22.7, 15.1 and 15.4 s.
It is still far from the cipher's rate. The two commits' profiles are alike: nodes' threads spend most of their time sending and sealing frames, and the caller's waiting for frames and opening them.

## Each call

`python -m benchmarks.calls` at f0e4781, in turn with the runs of [the manual's table](../docs/performance.md#each-call), in milliseconds. No median is now above the old range.

| Call | 16 numbers | A million numbers | 10,000 arrays of 80 kB | 400 arrays of 8 MB |
|---|---|---|---|---|
| `serial_map_reduce` | 0 | 397 (395-775) | 120 (114-203) | 399 (362-520) |
| `map_reduce` | 22 (19-31) | 138 (132-149) | 64 (60-67) | 169 (166-184) |
| `submit` | 23 (19-35) | 138 (130-150) | 63 (56-67) | 179 (167-182) |
| With `checkpoint=` | 143 (132-208) | 1,096 (1,036-1,241) | 613 (598-653) | 756 (721-852) |
| `accumulate` | 26 (20-35) | 613 (558-674) | 203 (186-241) | 213 (203-222) |

A first version let the calls take turns. Whichever followed a checkpointed one then took about 50 ms more, at both commits, so the table leaves that cost out.

The worst gap is `imap` of arrays of 80 kB, at 21 times `map_reduce`. In a profile on busy cores, no line had over a tenth of the caller's samples: they were spread over reading, messages, loading and the loop's own sum. We found no small mend.

All 34 cases of `benchmarks.untuned` ran twice in turn at f0e4781 and at 2e4a48a8. Many small objects as items were up to six times quicker.
Only `captured-dict` was over 5% slower in both turns: 2.19 and 2.24 s, against 1.90 and 2.04.

## Programs with a limit on time or memory

35 such programs ran once, two at a time, at f0e4781 and at 61883114. The same 30 passed at both.

| Fails at both | Why |
|---|---|
| A kill in the broadcast leaves at most two partials a node | Some node had four in 3 of 12 calls, and in 1 of 12 at f0e4781. The kill added 0.27 to 0.46 s, against 0.25 to 0.39. |
| A repeat with 1,000 unchanged arrays takes at most 0.35 of the first call | 0.37 to 0.40 in seven runs. f0e4781 took 0.31 to 0.41 in eight, and passed twice. |
| Devito's tutorial loop, an unseeded draw, and a solver that is built on first use | They change shared state, and are refused. |

Gathering 5,000 arrays took 1.5 to 2.0 times the loop, for a limit of 4. Its 5.2 had been on loaded cores.

## `persist`

It is now level with Dask, at 34% over the math, so the aim of 10% is still missed. One of its three runs took 62%. A kill cost it 2.0 iterations beyond the lost cores, and Dask 1.2.

## Worse than before, on another machine

These did not run in turn with an old commit, so the cause is open. The worst of four kills added 1.13 s, against 0.52 at 965ef0d8. It came 0.06 s before a healthy call's end.
Noise at 32x1 took 1.57 floors, against 1.50 at 57071d7. The caller's peak in `benchmarks.imap` was 159 MB, against 125 when one run travelled at a time.

## Not run

Three projections of 2,000 nodes were cut off by our limit of 230 s. They and the others ran at once, a core each, beside `benchmarks.imap` on eight more.
`benchmarks.storage` and [these figures](figures-not-timed-again.md) were not timed again.
