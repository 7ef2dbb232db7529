# Uneven costs, and eleven programs

## Stopping a span

**Problem.** A span is sized by the items before it. When only one run of 2% of the items costs anything, that run
lands in one task, and the other workers idle.

| Option | Why, or why not |
|---|---|
| Run on to the next point at which what is done is a span | That is the next power of two, which may hold the whole run. Not built. |
| Abandon the task, and map it again in halves | Items would be mapped twice. Not built. |
| Let the worker read the clock after each item | It cannot know that others are idle. Not built. |
| The node sets a word in shared memory, and the worker gives up its finished subtrees one after another | Chosen. |

Each subtree after the first is a *sequel*: a task that has begun in the same worker, so a task still has one result.
Reading the word cost 30 ns an item, of 300. Merging blocks of numbers with `map` won that back.
On 32 workers, 2,400 costly items among 120,000 now take 1.2 times the ideal.

That was not enough. With one 3 s item for each worker, all in a row, the job took 3 to 4 times the ideal: the rest of a span
waited for its current item, and then again in the next span. Mapping the items after a long one singly did not help the program `orbits` (1.8 s
before and after), and was dropped. Now the node reads which item the worker is on, and hands out those after it at once: 1.2 to 1.4 times the ideal.
The worker must confirm where it stopped before any result of it counts.

The simulator's usual scenarios stop few spans, 11 in 100 seeds. With the overrun lowered, 3,000 seeds stopped 77,535 and all passed.

One long item at the very end still doubles a job, since costs are not known beforehand.

## Programs

`python -m benchmarks.programs` has eight programs that the engine was then fitted to, and three that were written afterwards.
The host was busy: `multiprocessing`, tuned by hand, ran only 4 to 8 times as fast as the serial call on 16 cores. So we
measured the share of 16 workers' time that goes into mapping and folding spans. Each figure is one run.

| Program | First, % | After, % | What is left |
|---|---|---|---|
| `vocabulary` | 50 | 64 | The last merges |
| `minimizers` | 61 | 74 | The last merges |
| `stiffness` | 59 | 79 | Waiting for the node |
| `showers` | 62 | 79 | The same |
| `sessions` | 23 | 65 | Pickling the items before the start |
| `duplicates` | 53 | 56 | The same: a quarter of the call |
| `sky` | 58 | 84 | Waiting for the node |
| `pulses` | refused, then 66 | 79 | The same |
| `visitors` | | 51 | Pickling 500 small objects at every merge |
| `centrality` | | 62 | The last merges, and looking at the captured dict |
| `orbits` | | 48 | One item takes as long as the ideal job |

- **Too many tasks.** Spans of 50 ms made 570 maps and 570 merges, each costing the node's one thread over 1 ms, and workers queued for it.
  Since a span can be stopped, it may now take 0.25 s. Near the end it is no shorter than the node can keep up with. That leaves about 200 maps.
- **One frame a page.** Pages were sized by their largest item, so `sessions` had 730 pages and tasks. With up to 8 MB a page it took 1.4 s, from 3.7.
  Overlapping slices of a frame then shared a page, and lost pandas' copy on write, so a page now restores that.
- **`Counter + Counter`** loops over both in Python. Positive integers are now added in place, which halved the last merges.
- **The search for NaNs** in a pickle began at each letter G: 80 ms for 10 MB of DNA.
- **A false `NotAssociative`** for products of complex matrices. The trial sorted by real parts, and rounding swapped conjugates.

Pickling a page without a memo was slower, once the types were checked: 0.14 s against 0.11 for 300,000 tuples.
The next thing to try is one task for a chain of merges. About half of the last merges' time is loading and storing what lies between them.
