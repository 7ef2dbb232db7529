# `op` may not change what one value holds in two places

**Problem.** `fn` returns `(image, image[200])`, and `op` adds both parts in place. A loop adds them to the two separate totals of `initial`. A tree adds to the values themselves, and so twice to that row: 492 for 20.
But a flat gradient with named views needs its sharing kept, or the views go stale.

| Option | Outcome |
|---|---|
| Copy every value apart (b040fc4) | The gradient's views [kept the first item's numbers](bugs/views-in-a-value-come-apart.md): 1 for 50 |
| Keep all sharing | [The slice was added twice](bugs/slice-was-added-twice.md) |
| Guess from `initial` which is meant (f0e4781) | Wrong both ways, for None and `{}`, and blind to a Series or a list under two keys. It also copied sliding windows that were only gathered |
| **Keep the sharing, and refuse a merge that changes a shared part** | Chosen. It ended three wrong answers and the copying |

Known sums are exempt, since treefold knows what they write. A library's object is one part, since its methods know what it holds twice, as a graph does each edge.
The prototype searched both operands at every merge. Now only partials whose leaves had sharing are searched.

**Cost.** The gradient is refused too, though it was right: `check_op=False` gives the loop's value. The prototype refused two of 244 whole programs, and 91 rows of three tests of views.

Milliseconds for 4,000 values of three 8 kB arrays on 3 workers, with an `op` that is not proved and changes only an unshared one. Three alternating runs, each the median of three calls, on four cores of a machine with a load of about 60 on 32.

| Each value | f0e4781 | Now |
|---|---|---|
| Shares nothing | 515, 522, 343 | 505, 486, 425 |
| Has an array and its view | 634, 625, 559 | 836, 837, 823 |
