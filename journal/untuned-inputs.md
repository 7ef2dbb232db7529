# Inputs that the engine was not tuned to

The engine was designed for a large model and large array partials. `python -m benchmarks.untuned` gives it 31 other
kinds of input and checks each answer against `functools.reduce`.

Figures are wall seconds (CPU seconds of all processes) for two local nodes of four workers on eight cores: the median
of three runs, old and new in turn. The 32-core machine's load average was 45 to 53, so trust the CPU seconds.

| Case | Before | After | Cause |
|---|---|---|---|
| 500,000 tiny items, ten of 20 MB | over 30 | 0.54 (1.4) | 1 |
| 500,000 tiny items, nine neighbours of 1 MB | 1.31 (2.5) | 0.29 (0.7) | 1 |
| A result of 200,000 tiny arrays | 7.12 (12.5) | 0.65 (2.5) | 2, 3 |
| A result of 300,000 dicts | 5.31 (7.2) | 1.23 (2.8) | 2, 6 |
| A million tiny arrays as items | 7.15 (12.8) | 4.51 (6.7) | 3, 5 |
| A million dataclass items | 6.30 (7.3) | 2.70 (4.5) | 3, 5 |
| A captured dict of a million entries | 2.71 (13.7) | 1.68 (7.4) | 4 |
| A captured list of a million tuples | 2.48 (9.9) | 1.51 (4.6) | 4 |
| Three million dicts as items | 1.88 (5.5) | 1.50 (3.4) | 5 |
| A set result of a million | 1.47 (7.2) | 1.37 (5.7) | 6 |
| 50,000 scattered Windows | 1.77 (9.0) | 1.63 (8.0) | 6 |

1. **One large item made every page tiny.** All pages hold as many items, and the first guess stopped doubling at the
   large one. Now a page is halved only if both halves shrink, and an odd page may reach 16 MiB if the typical one would
   otherwise fall below 64 KiB. Pages of varying length would be the full cure, but page numbers are arithmetic on
   both sides of the wire.
2. **A list was pickled and unpickled again at every level of the tree.** Such merges are now
   [left to the caller](gathering.md), so each element is pickled once and loaded once.
3. **Python ran for each object.** Tiny arrays take a short way into the pickle, and an ordinary class is examined once.
   The cycle collector is off while we pickle and load. Copying every tiny array of a result broke the rule that a
   result's arrays are not copied, so the first 16 keep the long way.
4. **Each worker pickled a captured collection four times to see whether `fn` changes it.** A long
   collection is now pickled without a memo, with a limit on bytes in case its entries share parts. It is looked at as
   often as before.
5. **Workers split pages, and each unpickled the whole page.** Long pages now stay whole while they take under 0.25 s.
   This alone took the dicts from 5.4 to 3.6 CPU seconds.
6. **Needless walks.** A fresh set or Window has a short proof of ownership, and a process that has no Window does not
   search its result for one. Ownership was a wrong guess for Windows: their time goes into cutting and adding boxes.

The benchmark also found a bug. In a process spawned by `multiprocessing` the script is named `__mp_main__`, and its
functions and classes were sent by name, which workers could not find.

## What is still slow

These are single runs at a load of about 16. [Later work](plain-inputs.md) has changed both.

- **The caller pickles the items on one core,** at 2 to 3 µs for a tiny array or a dataclass. A cheaper `fn` cannot win.
- **The fold costs about 0.2 µs an item for numbers and 1.5 to 3 µs for small lists and sets,** mostly for the checks of
  floating-point state and ownership.

## Sixteen workers on one machine

`benchmarks.one_machine` had shown 6 to 10 times the serial speed. The load explains most of that: at a load of 55, one
long item took 0.62 to 0.69 s alone, and the slowest of 16 under plain `multiprocessing` took 1.25 to 1.39 s, although
each used only a fifth more CPU. As the load fell to 16:

| Case | treefold, times serial | By hand | treefold, CPU s | By hand |
|---|---|---|---|---|
| `long-items` | 15.9 | 15.4 | 9.6 | 9.8 |
| `counters` | 11.0 | 14.7 | 10.1 | 8.1 |
| `microseconds` | 8.1 | 13.7 | 10.6 | 8.1 |

The gap on `microseconds` is ours: 0.3 µs on an item of 1 µs. The version by hand adds counters in place.
