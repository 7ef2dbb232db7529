# Plain inputs, after the checks

**Problem.** The checks that came between b040fc4 and f0e4781 made five cases of `benchmarks.untuned` two to five times as slow: `dicts` went from 1.4 s to 6.7.
A sampling profile of the caller and the workers showed that the time went into searches that found nothing.

| Where | In `dicts`, CPU s | In `records-result` |
|---|---|---|
| The caller searches each page for arrays and libraries' objects that recur | 2.3, beside 0.6 for pickling | |
| A worker lists its items' containers, and compares them after the task | 3.5 | |
| Two wrappers around `fn`, for draws and for `os.environ` | 0.9 | 0.15 |
| Each value's keys are checked, and its parts made private | | 3.2 |
| A merged list is walked to save a look at `fn`'s state | | 0.6 |

## The decision: prove that nothing is shared

Plain data is a tree: each part that can change has one reference, its parent's. `_values/trees` proves that in one walk, and the checks are then skipped. It goes by reference counts, so it is a fact and no guess.
Whatever is not proved takes the old way. The walk is in C, since it runs for every value. We did not build it in Python: the walks that it replaces took 10 µs a record.

The list of items holds each item too, and `fn` may hold that list. So a page is marked only while no part of the job has the list.
If a worker fetches a global during a task that it did not watch, it loads the page again and compares.

## Figures

Wall seconds of `python -m benchmarks.untuned --calls cluster`, on eight cores of an otherwise idle 32-core AMD EPYC machine: medians and ranges of three alternating runs.

| Case | b040fc4 | 10d82ea7 | The aim, b040fc4's time |
|---|---|---|---|
| `dicts` | 1.35 (1.08-1.69) | 1.36 (1.32-1.89) | Level |
| `dataclass-items` | 3.06 (2.70-3.19) | 0.98 (0.98-1.07) | Met |
| `records-result` | 1.03 (0.80-1.15) | 0.48 (0.45-0.50) | Met |
| `arrays-result` | 0.61 (0.59-0.72) | 0.67 (0.67-0.81) | Missed by a tenth, with less CPU |
| `generator` | 0.52 (0.49-0.56) | 0.71 (0.64-0.78) | Missed, with less CPU |
| `object-items` | 1.92 (1.91-1.92) | 0.94 (0.94-1.12) | |
| `range` | 0.81 (0.58-0.96) | 0.82 (0.74-1.05) | |
| `ints` | 0.37 (0.36-0.40) | 0.46 (0.44-0.52) | |
| `numbered-dicts` | 0.77 (0.75-0.78) | 0.93 (0.72-1.01) | |
| `frame-result` | 0.60 (0.60-0.61) | 1.08 (0.92-1.22) | |
| A repeated call of 8 items on 8 workers, in ms | 8.9 (8.4-12.9) | 15.5 (15.3-17.7) | Missed |
| Until its `submit` returns, in ms | 1.4 (1.2-1.9) | 3.1 (3.0-4.1) | Missed |

All 34 cases ran in the same way before the last two changes below. The worst gaps were `range` (0.65 against 1.20), `ints` (0.37, 0.60), `rows` (0.93, 1.41) and `frame-result` (0.68, 1.01).
`yielded-dicts` (2.09, 1.58), `tiny-arrays` (4.93, 3.74), `row-views` (2.00, 1.54) and `list-result` (1.15, 0.96) were quicker than at b040fc4.

## What each change gains

These are single runs on four cores, at a load of 30 to 75 on the machine, so they are rough.

| Change | Case | Before | After |
|---|---|---|---|
| Items that are trees are not searched or watched, and `fn` has one wrapper | `dicts`, CPU s | 9.7 | 4.2 |
| Values that are trees are not searched, nor is a long merged list | `records-result`, CPU s | 6.3 | 2.7 |
| Two lists under `operator.add` are joined with no other check | `list-result`, CPU s | 9.1 | 4.9 |
| A drawn item that is a tree is not walked | `yielded-dicts` under `submit`, s | 3.4 | 1.5 |
| A page of arrays is pickled at once | `tiny-arrays`, s | 5.5 at b040fc4 | 3.4 |
| A snapshot examines a plain class once | `object-items` under `submit`, s | 5.3 | 3.0 |
| A frame of numbers and text is copied with no search for identities | `frame-result`, CPU s | 5.6 | 4.5 |
| `submit` no longer walks a script's global cluster and jobs, which had been three quarters of its profile | `submit`, ms | 7 | 3.4 on the idle machine |
| A page of plain objects of one class travels as their dicts | `dataclass-items`, s | 2.6 | 1.2 |
| The fold of numbers makes the per-item checks in line | `range`, CPU s, median of three | 6.5 | 5.7 |

**A find on the way.** The wrappers stood between `fn` and the fold, so `_python/last_use` never recognised a `Window`'s patch as dead in a worker, and each was copied. Only the serial call had a test of that. Now a worker has one.

**The audit hook** had left the caller with the rule on [files that items left](files-that-items-left.md). `test_no_hooks_in_the_caller.py` keeps it out.

## What is left, and what failed

- **`generator`:** the call frees its million lists before it returns, which took 0.16 to 0.21 s in profiles. Inputs must be let go by then, so that the caller can close or resize them.
- **The tiny call and `submit`** have flat profiles. Of a worker's time, loading the job is a quarter, looking at `fn`'s state 13%, reading the mounts 10%, and listing descriptors 8%. Each is a check of facts that can change between calls.
- **`frame-result`** is now the worst gap. A frame hides its references, so each leaf and each merge is copied. pandas' own `copy` joins blocks and changes their order in memory, on which bits can depend, so we did not try it.
- **`numbered-dicts`:** items that a second list also holds, as after `enumerate` or a slice, are not proved. The caller skips its search if the pickler met nothing opaque, but workers still watch them.
- Loading a result's tiny arrays with one call in the place of two took `arrays-result` from 1.00 s (0.91-1.05) to 0.95 (0.88-1.01). That is within the noise, so it was dropped.

## Tables' rows, words and ObsPy

These ran on three cores of a machine at a load of 45 to 90, and once each unless more are given.

| Input | Cause | Change | Before | After |
|---|---|---|---|---|
| 10,000 rows of astropy's `Table` | Each row holds its table, which was read for changes as each was drawn. | The table of libraries lists it among those that refill no item. | Refused | 0.65 s; the loop takes 0.03 |
| 10,000 rows of `iterrows` | pandas walks the holders of a block for each question, and all rows have the same holders. | One question for each page | 7.0 s of the caller's processor | 4.5; the rest is the pickling of each `Series` |
| A trial of `op` on four `Counter`s of 7,000 words | The size of rounding errors was worked out for each word, though no bit differed. | Only if one differs | 1.25 s | 0.77 |
| 120 traces of ObsPy, with 40,000 coefficients | Each look for writes pickled them all. | `_guards/checks/kept_marks` | 19.9 s; a pool 2.8 | 10.6; a pool 1.6 |

**None of these is shown to be within twice its peer.** The whole word count took 12 to 20 s before and 13 to 16 after, where a pool took 5 to 7. In a quieter spell it took 3.6 to 5.8, and the pool 1.5.
One digest for a whole `Counter` would be quicker, but the trial needs each key, to pass over those that differ between two equal runs.

**Kept marks.** Comparing the stream's 87,000 containers by identity takes 73 ms. If all are the same, the value has its last mark. Otherwise it is marked as before, so a library may still fill its lazy fields.
Only objects that are nothing but their fields qualify. One with compiled state or its own pickling makes the whole value take the old way, unless the table of libraries vouches for its `__getstate__`.
One `gc.get_referents` of all objects takes only 17 ms, but it shows neither a dict's text keys nor where one list ends and the next begins.
What is left is paid once a call: the caller's pickle, and each worker's load and first mark.

[Later changes and timings](the-slowest-inputs.md) have their own page. `imap` of small arrays takes 0.74 of the time without its last copy, but then one kept value would pin its whole run.
