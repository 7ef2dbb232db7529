# persist: figures beside their aims

## Method

`python -m benchmarks.persist` runs ten iterations of conjugate gradients on 64 shots of 7.7 MB, on four nodes of one worker at 1 Gbit/s. Each iteration is four calls: model, take the norm, subtract, migrate.
The Kirchhoff kernel and the sizes are those of the study that took 117 s through the caller and 31 s on Dask, on another machine. The model is made up, since Marmousi is not in the repository.

- *The math* is the same loop in four processes at once, each on its 16 shots, with nothing sent. The time inside `fn` would have flattered us, since it holds the page faults that we cause.
- Dask gets the same four steps, with each shot bound to a node unless that is lost.
- A node is killed half an iteration into the eighth. *Beyond the lost cores* is the time from there, less 2.5 healthy iterations at 4/3 of their length.
- The image after a kill must have the healthy run's bits.

## The first version

One run at 1f60c9cd, on an idle 32-core EPYC. The two systems ran at once, on ten cores each.

| | Seconds | Over the math | MB on the caller's link | With a kill | Iterations beyond the lost cores |
|---|---|---|---|---|---|
| The math | 17.3 and 17.7 | | | | |
| `persist` | 25.4 | 44% | 15 | 33.5 | 1.8 |
| Dask | 22.2 | 29% | 17 | 24.9 | 1.0 |
| Aim | | 10%, and half of Dask's | No record | | 2 |

Where an iteration went, in seconds, as the medians of eight on four local nodes:

| Call | A plain loop, once warm | Inside `fn` | The call |
|---|---|---|---|
| Model | 0.80 | 1.11 | 1.24 |
| Norm | 0.01 | 0.04 | 0.15 |
| Subtract | 0.03 | 0.22 | 0.39 |
| Migrate | 0.80 | 0.88 | 1.04 |

So about 0.13 s of each call, or 8 ms a record, lay outside `fn`, even for a read. As much again was inside it. The first guess, that numba compiled again in each call, was wrong: no item was slow after the first call.
Dropped handles were being kept, so each record got new pages. [persist.md](persist.md) has what was then changed.

A million tiny values took 1.8 s to persist, 1.0 to sum, 2.4 to persist again through a `zip`, and 1.5 to loop over. Summing a `range` takes 0.29.

## After those changes

Two nodes and 32 shots, on three cores of a machine with a load average near 100. So these are rough.

| Commit | Runs | The math, s | `persist`, s | Over the math | Dask, s | Over the math |
|---|---|---|---|---|---|---|
| 1f60c9cd | 1 | 12.3 | 22.8 | 85% | 16.2 | 31% |
| 596ad494 | 2 | 12.5 to 13.0 | 16.1 to 17.1 | 24 to 37% | 15.0 to 15.6 | 16 to 25% |

No record passes through the caller, and the one kill that was timed met its aim. The aims of 10% and of half of Dask's overhead are missed.
Dask keeps the array that `fn` returned. We digest it, copy it to the node, and map it afresh for each reader, which is what lets a repair be checked and a write be refused.
A shot here takes only 50 ms, and each iteration stores two records for it and reads four. What is left has not been broken down again.

## At full size again

Three runs at 965ef0d8, all at once on ten cores each of an otherwise idle machine, to save time.

| | Seconds | Over the math | With a kill | Iterations beyond the lost cores |
|---|---|---|---|---|
| The math | 17.0, 18.3, 18.7 | | | |
| `persist` | 29.4, 30.4, 29.1 | 73, 67, 55% | 37.3, 36.1, 35.3 | 2.03, 1.56, 1.60 |
| Dask | 24.7, 24.4, 25.9 | 46, 33, 39% | 29.8, 29.5, 29.0 | 0.86, 0.85, 0.59 |

So the gain on two nodes does not show here. Both systems are slower than in the first run, and `persist` takes 1.19 times Dask's time, where it took 1.14.
The three copies ran in step and shared the memory bus, which may cost us more, since we copy more. That is a guess: no run alone was made. One kill of three missed the aim of 2.

## Where the rest went

`python -m benchmarks.persist.phases` puts clocks around `fn`. These are ms a call, from one run of each commit on a 32-core machine. The host kept its cores waiting for 53 s in the first and 9 s in the second, which flatters the change.

| Call | The math | Commit | The call | Before the first item | In `fn` | Between items | Waiting for the last node | After |
|---|---|---|---|---|---|---|---|---|
| Model | 831 | 05ff9fd5 | 1333 | 79 | 905 | 255 | 37 | 57 |
| | 836 | e80f0cc9 | 1050 | 59 | 834 | 101 | 20 | 36 |
| Norm | 9 | 05ff9fd5 | 148 | 48 | 14 | 42 | 12 | 32 |
| | 11 | e80f0cc9 | 110 | 38 | 11 | 29 | 6 | 26 |
| Subtract | 41 | 05ff9fd5 | 393 | 65 | 56 | 175 | 36 | 61 |
| | 42 | e80f0cc9 | 315 | 47 | 48 | 132 | 49 | 38 |
| Migrate | 810 | 05ff9fd5 | 1174 | 67 | 873 | 126 | 48 | 60 |
| | 815 | e80f0cc9 | 986 | 52 | 825 | 43 | 23 | 43 |

Ten iterations took 30.5 and 24.6 s, for 17 s of math. That is 44% over it, so the aim of 10% is missed, and Dask, which was not run again, is not shown to be beaten. The runs were made just before those commits were rebased.

| Change | What it gains alone |
|---|---|
| A large array is digested by GMAC, under a random key for each call, and BLAKE3 takes the tags | 0.33 to 0.38 ms for 8 MiB, against 1.1 to 1.3. A worker stores 32 records an iteration. Values that do not depend on the key collide with a chance of 2 ** -105. |
| The node makes the next parcel's pages while `fn` runs | Between the items of the model, 64 ms against 128; of the subtraction, 73 against 90. One run each, on two nodes of a busy machine. |
| Items of up to 0.25 s share a task, and not only those under 50 ms | Not timed alone. It is the only change that bears on a call that stores nothing, but for the next: 43 ms between the migration's items against 126. |
| A fetched parcel gets huge pages | Not timed alone. Its range is used again for later values, and small pages take three times as long to read. |
| A call that reads nothing prices its moves by the values of that length that the caller holds | Nodes fetched 1.1 GB in both runs above, where one set of second copies is 0.49. The guess was that the model's items moved for free, and the subtraction then fetched their records. The change came after them, and its gain has not been measured. |

Sending a worker its next task ahead was not built, since longer tasks leave few such waits. Nor was making the value in its place, which would save a copy of 0.5 ms.
Reading is as it was: a value is mapped copy-on-write, and the page table is checked after each task.

## The example

`examples/least_squares.py` on Marmousi, with 18 shots and 6 iterations: the misfit fell to a quarter, and the image's correlation with the true reflectivity rose from 0.45 to 0.54.
