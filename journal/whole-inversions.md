# Whole inversions, and the timings at 4a6bdf5a

Our headline was one warm call at 1 Gbit/s. Users have faster links, start a cluster, and change the model in every call. So we timed that beside the peers, and today's code against the release `e7ff702b`.
Each section ran on its own idle 32-core EPYC virtual machine. Versions and systems took turns three times, each version in its own environment but with today's benchmarks. All answers were checked.
[Performance](../docs/performance.md) has the medians. Later commits, which changed tracing and submitted runs, were not timed.

## The inversion

We added case F and `--cold` to the existing benchmarks. Its sizes are those that we already listed for 10 Gbit/s. Each model is drawn anew and is not updated by the image, and shots sleep.
The source was that of `c2edeafa`. Each cell has the start-up, then the four calls, in seconds.

| System and model | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|
| Now, smooth | 0.73; 4.65, 3.96, 4.01, 3.71 | 0.70; 4.58, 3.94, 3.85, 3.59 | 0.73; 4.74, 4.10, 3.96, 3.74 |
| `e7ff702b`, smooth | 0.85; 4.69, 4.15, 4.09, 3.83 | 0.63; 4.54, 4.18, 4.28, 3.67 | 0.68; 4.78, 4.20, 4.16, 3.83 |
| Now, noise | 0.82; 5.36, 4.78, 4.69, 4.60 | 0.71; 5.21, 4.71, 4.67, 4.61 | 0.66; 5.78, 4.69, 4.72, 4.56 |
| `e7ff702b`, noise | 0.70; 5.29, 4.81, 4.78, 4.69 | 0.70; 5.58, 4.87, 4.68, 4.66 | 0.62; 5.33, 4.78, 4.86, 4.64 |
| MPI, smooth | 2.67; 5.25, 5.12, 5.27, 5.55 | 2.46; 4.98, 4.70, 4.97, 5.16 | 2.67; 5.20, 5.31, 4.92, 4.96 |
| MPI, noise | 3.10; 5.57, 5.47, 5.45, 5.30 | 2.55; 5.12, 5.08, 5.16, 4.97 | 2.51; 5.04, 5.29, 5.10, 4.96 |
| Dask, smooth | 0.65; 7.12, 7.03, 6.93, 6.90 | 0.64; 7.24, 7.15, 6.88, 6.99 | 0.65; 7.36, 6.84, 6.93, 7.42 |
| Ray, smooth | 22.92; 8.89, 8.25, 7.70, 7.67 | 21.34; 8.73, 7.91, 7.91, 7.69 | 21.35; 8.61, 8.29, 7.75, 7.57 |

**The goal is missed.** It is half of the best peer's overhead, or 1.2 times the limit.

| Model | Overhead over MPI's | With start-up | Time over the limit | With start-up |
|---|---|---|---|---|
| Smooth | 0.67 | 0.60 | 1.42 | 1.49 |
| Noise | 0.92 | 0.82 | 1.24 | 1.29 |

The calls took 16.3 s against the release's 16.8 with a smooth model, and 19.4 against 19.6 with noise. So this job has gained 3% at most.

A later call's map takes 2.3 to 2.4 s for 2 s of sleep, since making and adding 400 MB arrays counts as overhead, for every system. A first call's takes 2.7 to 2.9.
The round takes 0.43 s for the link's 0.32. Noise is broadcast in 1.8 to 1.9 s for 1.6. A smooth model takes 1.1 to 1.4 s for 0.55, and under 0.9 in the fourth call, so it has the most to gain.

Four nodes are few. On eight, with 200 MB or less, [MPI is ahead](../docs/performance.md#fast-links). Dask and Ray did not run with noise.

### Where the rest goes

`benchmarks.timeline --cold` on that job, in milliseconds, from one cluster for each model:

| Step | Limit | First call | Later calls |
|---|---|---|---|
| Packing, and the first names | 0 | 206 to 215 | 30 to 51 |
| The broadcast, smooth | 552 | 1,337 | 1,388, 1,547, and 1,181 in the fourth |
| The broadcast, noise | 1,600 | 2,029 | 1,794 to 2,027 |
| Loading the job, and starting the guards' tracer | 0 | 165 to 248 | Up to 23 |
| `fn` beyond its sleep, which multiplies 400 MB twice | 0 | 290 | 120 to 290 |
| Between items, where a first call makes its results' pages | 0 | 240 to 271 | 7 to 15 |
| Storing and adding | 0 | 83 | 48 to 95 |
| The round, with its plan | 320 | 422 to 437 | 416 to 483 |

So hashing the model holds up little. In a smooth broadcast a node spends 0.8 s of processor on decoding, 0.8 on hashing, 0.4 on pages and up to 1.1 on the cipher and sending.
With timers on, those steps took up to five times as long on the clock, so threads mostly wait, for the GIL or the kernel.

Two changes came of it. These are the seconds of the smooth broadcast alone, with a pause of 1 s before each call, and switches in turn on new clusters:

| | First call | Second | Third | Fourth |
|---|---|---|---|---|
| Before | 1.11, 1.20, 1.19 | 1.11, 1.29, 1.22 | 1.02, 1.09, 1.11 | 0.74, 0.76, 0.75 |
| Chunks of 8 MiB for 4 | 1.01, 0.97, 1.04 | 0.97, 0.95, 0.99 | 0.95, 1.04, 0.97 | 0.73, 0.73, 0.73 |
| An idle node makes the next model's pages | 1.18, 1.21, 1.39 | 0.78, 1.36, 0.74 | 0.76, 0.78, 0.74 | 0.77, 0.77, 0.77 |
| **Both** | 0.99, 1.04, 1.06 | 0.73, 0.75, 0.72 | 0.71, 0.72, 0.75 | 0.72, 0.73, 0.72 |
| Both, and names in nine instalments | 1.03, 1.08, 1.04 | 0.75, 0.78, 0.72 | 0.75, 0.73, 0.74 | 0.74, 0.77, 0.73 |
| Chunks of 8 MiB, and pages in stretches of 64 MiB for 16 | 1.00, 0.95, 0.93 | 0.94, 0.98, 0.91 | 0.90, 0.96, 0.87 | 0.78, 0.77, 0.72 |

- **Larger chunks** are only for inputs that shrink by half and would have had 4 MiB. By arithmetic they add 1% at 1 Gbit/s, which we did not time.
- **The pages** go to the pool, within its limit and for its 30 s, and only after 1 GiB of new inputs. Until then the fourth call was the first to have an old model's.
  The work moves into the caller's pause, 0.4 s of it for 2 GB. A caller with no pause gains nothing, and one with a single call has it done for nothing. We timed neither.
  With models of 1.2 GB and pauses of 0 to 2 s, shared memory peaked at 1.6 GB on a node of 1.8, and at 2.4 on one of 3.
- Longer stretches gain too little to risk the pacing that [16 nodes need](one-calls-timeline.md#the-drain-is-new-pages).
- One cluster each on a noisy host showed no clear gain from encoding further ahead, 2 MiB unsent, a heap that is never trimmed, four threads for pages, a larger window, two lanes or a relay's larger store.

The whole inversion, in turn on another machine, with the same digests:

| Seconds for the calls | Before | With both |
|---|---|---|
| Smooth | 18.08 (on a busy host), 16.69, 15.98 | 15.87, 15.13, 15.25 |
| Noise | 19.33, 19.44, 19.40 | 19.47, 19.33, 19.20 |

**The goal is still missed:** 1.33 and 1.23 times the limit. Noise gains nothing that shows. Those checkouts had no bytecode, so both started in 1.4 to 2.3 s. With it, the start took 0.69 to 1.05 s.
What is left with a smooth model is 0.8 s more in the first call, and in each call 0.25 s of broadcast, 0.3 of `fn` and adding, and 0.1 of the round.

### Choosing the peers' variants

Each made two calls with a smooth model, once, and we took the best second call. That is all the tuning that they had for this link.

| Peer | Variants, in seconds |
|---|---|
| MPI | **`leaders-scatter`** 5.30, 4.97; `leaders-rails` 7.48, 7.11; `leaders-pipeline` 5.74, 6.04, on the next machine and with a start-up of only 0.48 |
| Dask | **`sharded`** 7.36, 7.10; `scatter` 10.65, 10.46 |
| Ray | `sharded` 8.76, 8.15; **that with 8 threads for transfers** 8.73, 7.87; `put` with 8 threads 11.00, 10.57 |

## The main job

Three calls on a new 16x2 cluster at 1 Gbit/s, after a warm-up. The baseline ran its own benchmark, whose `fn` multiplies by a number, and it does not compress.

| Version and model | Turn 1, s | Turn 2, s | Turn 3, s | Floors |
|---|---|---|---|---|
| `a295d4d`, noise | 4.87, 4.68, 4.83 | 4.98, 4.74, 4.74 | 4.79, 4.70, 4.68 | 1.43 (1.40-1.55) |
| `e7ff702b`, noise | 4.73, 4.93, 4.70 | 4.99, 4.60, 4.71 | 4.57, 4.44, 4.43 | 1.41 (1.27-1.56) |
| Now, noise | 4.68, 4.49, 4.45 | 4.69, 4.48, 4.51 | 4.81, 4.45, 4.45 | 1.30 (1.27-1.46) |
| MPI, noise | 4.30, 4.33, 4.29 | 4.33, 4.32, 4.30 | 4.30, 4.29, 4.30 | 1.20 (1.19-1.21) |
| `e7ff702b`, smooth | 3.79, 3.52, 3.41 | 3.82, 3.76, 3.65 | 3.55, 3.52, 3.44 | 0.81 (0.73-0.95) |
| Now, smooth | 3.74, 3.50, 3.39 | 3.75, 3.44, 3.39 | 3.78, 3.47, 3.41 | 0.76 (0.72-0.93) |
| `e7ff702b`, unchanged | 2.84, 2.82, 2.79 | 2.93, 2.90, 2.88 | 2.76, 2.78, 2.78 | 0.43 (0.40-0.49) |
| Now, unchanged | 2.80, 2.76, 2.81 | 2.82, 2.76, 2.76 | 2.77, 2.69, 2.70 | 0.40 (0.36-0.43) |

We claim no gain. The host kept the cores waiting for 162, 204 and 58 s in the old versions' turns, and for 93, 24 and 28 s in ours. In the quietest turn the release is level with us.
A first call's map is about 0.1 s slower now: 2.43 to 2.54 s, against 2.35 to 2.42. We did not trace it.

With a stream, the turns' medians were 0.65, 0.45 and 0.42 floors, and those of MPI with slabs 0.45, 0.44 and 0.43.

## Devito

Twelve shots on four workers, in seconds. Our limit of 200 s ended each run of today's code after four of its five calls. The loop runs first, so the kernels were compiled already.

| Way | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|
| The loop | 17.48, 15.17, 14.85, 14.36 | 17.02, 15.21, 15.47, 14.00 | 18.22, 15.03, 15.07, 15.75 |
| Dask | 17.62, 4.03, 4.23, 4.45 | 14.07, 5.20, 4.06, 4.35 | 15.33, 4.77, 5.01, 4.79 |
| Cached solver | 16.46, 4.47, 4.87, 3.89 | 16.89, 5.21, 4.14, 4.41 | 16.43, 4.19, 5.14, 4.80 |
| That at `e7ff702b`, with no other way beside it | 14.81, 13.23, 12.42 | 15.91, 16.87, 11.64 | 14.17, 12.74, 12.15 |
| Captured solver | 8.00, 4.36, 4.64, 4.29 | 8.23, 4.55, 4.60, 3.96 | 8.23, 4.51, 5.09, 4.21 |
| That with `checkpoint=` | 12.21, 5.33, 5.97, 5.15 | 10.95, 5.62, 5.92, 4.72 | 11.18, 6.14, 6.44, 4.90 |

Later calls are 2.6 times as fast as the release's, and within the noise of Dask's. The aim was half of Dask's overhead. A checkpoint adds a quarter, where the aim was 5%.
The first call is about 1.6 s slower than the release's, and within Dask's range.

## Each call

Each turn's median, in milliseconds, from `benchmarks.calls`. These rows differ most from the release.

| Call | `e7ff702b` | Now |
|---|---|---|
| `map_reduce`, 16 numbers | 29, 26, 29 | 26, 23, 24 |
| That with `checkpoint=` | 146, 124, 142 | 168, 164, 167 |
| `map_reduce`, a million numbers | 86, 91, 87 | **224, 185, 221** |
| `submit`, a million numbers | 90, 86, 89 | **199, 200, 214** |
| With `checkpoint=`, a million numbers | 619, 531, 569 | 885, 673, 909 |
| `persist` and a sum, a million numbers | 874, 842, 945 | 1,357, 1,054, 1,091 |

**A repeated call of a million numbers had become over twice as slow.** Those runs each followed the Devito run that we had cut off, so we ran the case alone on another machine.
It took 227, 205 and 217 ms, against the release's 114, 94 and 82. The loss was real.
A profile put two thirds of the time on the loop's `id(item)`. That raises an audit event, and the fence's hook was on although the job wrote nothing. We did not find what turns it on, and left it, since it guards files.
The loop now uses `object.__hash__`, which raises none. In turn on a third machine, the call took 129, 124 and 103 ms, against the release's 136, 103 and 101.

On that machine, a repeated call of eight numbers on 16 workers took 15.0, 14.4 and 14.4 ms, against the release's 20.9, 18.5 and 19.8. `multiprocessing` took 2.1, 1.7 and 1.9, and Dask 40.7, 42.0 and 47.4. Ray did not run.

## After a round of fixes

The fixes from `9f12bb3f` to `dd314aff` had not been timed. They took turns three times on an idle machine, and **cost nothing that shows.** Cells are each turn's median.

| | `9f12bb3f` | `dd314aff` |
|---|---|---|
| The main job with noise, s | 5.26 (the machine's first run), 4.47, 4.65 | 4.48, 4.51, 4.47 |
| A repeated call of 16 numbers, ms | 20, 24, 26 | 25, 26, 25 |
| A million numbers, ms | 111, 113, 108 | 108, 115, 89 |
| Twelve million, s | 1.39, 1.26, 1.02 | 1.49, 1.35, 1.17 |
| 10,000 arrays of 80 kB, ms | 62, 65, 62 | 76, 74, 64 |
| `persist` of those, ms | 539, 524, 543 | 559, 592, 569 |

The last three rows lean towards a loss, of up to a fifth. The arrays' did not recur at `7ef1f898`: 57, 59 and 52 ms for 59, 52 and 68, and 493, 486 and 505 for 507, 495 and 531. Nor did the twelve million's at `1d5b0749`, on a third machine: 1.17, 0.96 and 0.98 s for 1.09, 1.11 and 0.98.

On another idle machine, with the same digests from the last two versions:

| Seconds | Version | Turn 1 | Turn 2 | Turn 3 |
|---|---|---|---|---|
| The main job, noise | `a295d4d`, by its own benchmark | 5.54, 4.58, 4.61 | 4.64, 4.51, 4.53 | 4.79, 4.53, 4.57 |
| | `9f12bb3f` | 4.65, 4.43, 4.42 | 4.60, 4.41, 4.41 | 4.61, 4.45, 4.43 |
| | `7ef1f898` | 4.49, 4.42, 4.41 | 4.52, 4.39, 4.41 | 4.55, 4.43, 4.42 |
| Smooth | `9f12bb3f` | 3.68, 3.43, 3.36 | 3.63, 3.43, 3.38 | 3.72, 3.37, 3.38 |
| | `7ef1f898` | 3.46, 3.35, 3.37 | 3.59, 3.35, 3.37 | 3.61, 3.42, 3.38 |
| The whole inversion, smooth | `9f12bb3f` | 4.49, 3.59, 3.62, 3.52 | 4.45, 3.49, 3.58, 3.47 | 4.55, 3.62, 3.56, 3.52 |
| | `7ef1f898` | 4.43, 3.60, 3.58, 3.54 | 4.32, 3.57, 3.51, 3.56 | 4.40, 3.67, 3.70, 3.49 |

A cluster's first call is about 0.1 s quicker, and the others are level.

`1d5b0749` has the changes for large clusters too. On the third machine its main job took 4.46 s (4.38-4.55), and the release's 4.61 (4.40-5.50) with its first use of the memory.
[Its calls](../docs/performance.md#each-call) are within the noise of the release's or a little quicker, but for those with `checkpoint=`: 122 ms for 165 with 16 numbers, 447 for 983 with a million, and 248 for 392 with 10,000 arrays.

### What stands in the way of 14.2 s

**The inversion takes 15.15 s, and its aim is still missed.** These are medians from `benchmarks.timeline` on three clusters at `dd314aff`, in milliseconds. With its timers the job took 15.9 s.

| Step | Limit | First call | Each later call | Beyond the limit, in all four |
|---|---|---|---|---|
| Packing, and the first request | 0 | 189 | 34 | 290 |
| The broadcast | 552 | 1,222 | 887 | 1,680 |
| Loading | 0 | 126 | 11 | 160 |
| `fn` beyond its sleep | 0 | 332 | 226 | 1,010 |
| Between items, for the results' pages | 0 | 246 | 10 | 280 |
| Storing and adding | 0 | 88 | 77 | 320 |
| The round | 320 | 459 | 438 | 490 |

The aim allows 2,700 beyond the limit. `fn`'s own products and the adding take half of that, in any system. New pages, in the first call's broadcast and for its results, take about 600 more.

So we tried the broadcast again, in "Try changes to a smooth broadcast at 10 Gbit/s, behind switches". Each of six clusters ran the switches in a shuffled order, after two calls that do not count.

| Switch | The broadcast, ms |
|---|---|
| None | 831 (768-870) |
| 4 MiB unsent in a socket | 805 (769-831) |
| Six frames encoded ahead, for three | 819 (787-869) |
| Names in seven instalments | 814 (788-899) |
| Twice the window | 792 (786-894) |
| Both of the last | 835 (800-900) |
| Four times the relay's store | 832 (779-899) |
| All five | 835 (740-899), and 1,801 once, on the machine's first use of its memory |
| No hash on the nodes, only to see its cost | 790 (736-848) |

None is outside the range of the first row, so we took them back. An earlier set on a busy host had seemed to show a tenth for all five. It also had two lanes, which showed no gain.

- **The link is full for nine tenths of the model.** The middle half leaves the caller in 312 ms, where the link with its headers needs about 290.
- **The first tenth** leaves after 185 ms, for 60. Packing has 30 of those, and the caller hashes the whole model meanwhile. Finer instalments of names do not help, so nodes are not waiting for those. We have not found what holds it up.
- **The last node** ends about 90 ms after the caller. Half of that lag is there by the first tenth, and a relay with a full link never makes it up.
- **The five hosts use 16.5 s of processor** in such a call, with its short map and the probe. At the link's 0.55 s that would be 30 of the machine's 32 virtual cores.

A perfect start and no lag would give back 0.75 s in four calls, and leave 14.4. So on this machine the aim needs a first call without new pages as well.
