# The slowest ordinary inputs, beside their limits

**Problem.** Several ordinary inputs were far behind a loop by hand or a pool, and some had had no attempt. [Repeated calls](a-repeated-calls-cost.md) and [plain inputs](plain-inputs.md) have the earlier work.

## Three changes

Each was measured by itself, on a busy machine.

| Change | Measure | Before | After |
|---|---|---|---|
| An `int` or a float is its own digest and its own row in a parcel, with no pickle or hash | Workers' processor seconds to persist and sum a million floats | 7.9 to 8.6 | 3.9 to 4.4 |
| Two summaries are compared path by path, without building sets | One trial of `op` on `Counter`s of 7,000 words, s | 0.57 (0.54-0.65) | 0.49 (0.36-0.52) |
| And a long dict's text is that of its first keys | The same | 0.49 | 0.38 (0.25-0.47) |
| A Window that `a if condition else b` returns is not copied | 4,096 Windows of 1 MB on two workers, s | 1.78 | 1.53 |

The last is within the noise, since the loop by hand went from 0.47 s to 0.41 too. A test shows that the copy is gone.

## A wrong guess about Windows of 1 MB

We thought that held leaves leave the cache, and that fewer would be quicker. These are two turns of the same 4,096 Windows.

| Leaves held in a task | Seconds | Times the loop by hand |
|---|---|---|
| None | 2.17, 1.99 | 4.3, 5.2 |
| 16 | 2.54, 1.89 | 5.3, 6.7 |
| **64, as now** | 1.48, 1.48 | 3.6, 4.3 |
| 256 | 1.22, 1.02 | 3.4, 3.8 |

Each task stores a partial, which is then merged, so longer tasks win. We kept 64: the gain of 256 beside the loop is about a tenth, for four times the memory in each worker.
The loop by hand adds a patch to its image while that is in the cache. A fixed tree cannot, and writes each patch to memory and reads it again.

## On a quiet machine

The release and `da804c43` took turns three times on 32 cores, with 8 workers on one node, or two for the words and ObsPy. The host was busy in the first turn, which is in brackets. The sums of arrays and the small calls checked their answers.

| Input, in seconds | `e7ff702b` | Now | The limit or peer | Aim |
|---|---|---|---|---|
| 512 Windows of 16 MB | (0.76) 0.88, 0.78 | (0.85) 0.65, 0.66 | By hand 0.60 | 1.1 times: met |
| 8,192 Windows of 1 MB | (0.66) 0.68, 0.61 | (0.95) 0.66, 0.63 | By hand 0.22 | 1.3 times: missed |
| 48 partials of 400 MB | (1.69) 1.25, 1.48 | (1.76) 1.01, 1.39 | By hand 1.36, 1.68 | 1.3 times: met, as by the release here |
| A repeated call whose `fn` names scipy, pandas, torch and Devito | (0.078) 0.050, 0.048 | (0.048) 0.032, 0.031 | A pool 0.002 | 0.012: missed |
| `persist` of a million numbers | (1.58) 1.21, 1.06 | (0.88) 0.51, 0.50 | 0.10, on another machine | Twice: missed |
| A word count | (cut off) 4.45, 4.43 | (5.28) 3.12, 2.87 | A pool 1.40 | Twice: just missed |
| A captured stream of ObsPy | (cut off) 10.5, 10.4 | (7.0) 3.6, 4.2 | A pool 0.36 | Twice: missed |

- **`persist`** still calls `fn` through two wrappers, and joins the digests pair by pair.
- **The word count** spends about a third of its workers' time on trials of `op`, and a quarter on pickling partials.
- **ObsPy:** in workers, `fn` has a sixth of the samples. The first mark of the stream has half, and later looks a fifth. Both are what proves that `fn` wrote nothing.

A repeated call of one number for each node, with one worker a node, in milliseconds:

| Local nodes | 1 | 4 | 16 | 100 |
|---|---|---|---|---|
| `e7ff702b` | (23) 17, 16 | (46) 36, 33 | (95) 65, 62 | (510) 183, 169 |
| Now | (21) 14, 16 | (47) 38, 37 | (87) 69, 64 | (339) 175, 188 |

So several nodes have gained nothing.

## What got slower

In the same turns, `benchmarks.untuned` ran in four groups of eight cores. Five of its 34 cases are over a quarter slower in both quiet turns. The causes are from profiles.

| Case, in seconds | `e7ff702b` | Now | Cause |
|---|---|---|---|
| `frame-result` | 1.13, 1.12 | 2.48, 1.96 | Each new worker reads pandas' bytecode once, to learn [which fields a pickle loses](what-pickles-lose.md). |
| `set-result` | 1.09, 1.03 | 1.71, 1.85 | A set of numbers is copied slot by slot, to keep its order. |
| `uneven-sizes` | 0.62, 0.71 | 0.96, 1.03 | The caller searches each pickle's bytes for such sets. |
| `dicts` | 1.59, 1.35 | 2.12, 1.77 | Numbers look like a set's opcode, so it then searches the pickler's memo too. |
| `numbered-dicts` | 1.18, 1.06 | 1.48, 1.41 | Not profiled. It has the same kind of items. |

Both checks end wrong answers, so they stay. `sparse-result` is a quarter slower too (0.59, 0.54 against 0.73, 0.67), probably as frames are. The others are within about a fifth, or differ between the turns.

## What won the time back

Every check is still made. These are four changes, each measured by itself on a busy machine:

| Change | Measure | Before | After |
|---|---|---|---|
| Only the methods that store an attribute are disassembled, and each once | Processor seconds to learn a DataFrame's fields, in each new process | 0.29 | 0.06 |
| C reads a pickle's opcodes, where three patterns searched its bytes | The search's share of the caller's samples in pickling pages, for `dicts` | 46% | 7% |
| A rebuilt set takes its members' references from an array, all at once | The caller's samples in loading `set-result`, in one profile each | 57 | 23 |
| The fence's audit hook is a plain function, where it was a method | Nanoseconds for an `id`, which takes 55 with no hook | 1,100 | 335 |

- **The search** read texts of 20 MB byte by byte. And one integer in 65,536 has the bytes of a set's opcode, so most pages of numbers had their whole memo searched. A longer pattern cannot tell them apart, since anything may come before or after a frozenset's opcode. An opcode that the C does not know counts as a find.
- **The derived fields** are the same as before for all 2,571 classes that pandas, scipy, scikit-learn, astropy and ObsPy had loaded.
- **The hook** was meant to come with a job's first write, and [we had not found](whole-inversions.md#each-call) why pure jobs had it. The worker's own note in its temporary folder, before its first task, was that write.
  Python asks a hook for `__cantrace__` at each event, and a method makes and drops an exception to say that it has none. That was two thirds of the cost, and most of what slowed `numbered-dicts`, whose check takes three ids an item.

| For the hook | An `id`, ns | Verdict |
|---|---|---|
| Let the worker's note go unheard, so that pure jobs have no hook | 55 | Not built. All tests of the lease have run with the hook on. It alone sees `io.FileIO`, `chmod`, locks and reads before the tracer comes, so this would weaken a check. |
| A hook in C | 250, for a builtin that does nothing | Not built: too little gain |
| The method in a `functools.partial` | 440 to 560 | Lost |
| **A function, from the worker's start** | 335 | The ten wrappers of `os` that were to add the hook late are gone. |

So a pure `fn` still pays 0.3 microseconds for each `id`.

Three versions then took turns three times on an idle machine, with two groups of eight cores for these cases. These are seconds. Only `map_reduce` ran, so the benchmark had no second answer to compare.

| Case | `e7ff702b`, before the checks | `9f12bb3f` | `7ef1f898` | Medians, over the first |
|---|---|---|---|---|
| `frame-result` | 1.19, 1.14, 1.18 | 2.13, 1.90, 2.30 | 1.38, 1.26, 1.43 | 1.17, from 1.82 |
| `set-result` | 1.29, 1.23, 1.24 | 1.82, 1.75, 2.37 | 1.28, 1.24, 1.56 | 1.03, from 1.47 |
| `uneven-sizes` | 0.69, 0.74, 0.80 | 1.06, 0.94, 1.05 | 0.50, 0.53, 0.57 | 0.72, from 1.42 |
| `dicts` | 1.58, 1.71, 1.62 | 2.09, 1.82, 2.21 | 1.79, 1.35, 1.72 | 1.06, from 1.29 |
| `numbered-dicts` | 1.07, 1.03, 1.06 | 1.57, 1.78, 1.97 | 1.28, 1.19, 1.21 | 1.14, from 1.68 |
| `sparse-result` | 0.56, 0.56, 0.60 | 0.62, 0.54, 0.63 | 0.59, 0.62, 0.61 | 1.09, from 1.10 |

`uneven-sizes` gains more, since the older search for NaNs read its texts too. In `numbered-dicts` the ids are still a seventh of the samples, and frames still pay for the reading of their methods and for ids as they are copied.
