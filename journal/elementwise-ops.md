# Which operators may be cut into stripes or run in place

Stripes keep all links busy, and a merge in place saves an allocation. Both replace the user's `op` with our own call,
so both are allowed only where the bits are the same.

## Recognising an operator

Trying `op` on samples proves nothing: `lambda a, b: a + b if a.size < 100 else a` would pass. At first there was only a list, matched by identity, and two function
bodies matched by bytecode. `np.add(a, b, out=a); return a` then took 2.9 times a loop by hand, and `(misfit, gradient)` with a lambda was never striped.

| Option | Why not |
|---|---|
| More bodies in the list | Each key, field and order is another body. |
| Read the source | A notebook, `exec` and a pickled function may have none. |
| Interpret the bytecode | Not built. Five Pythons use 79 instructions for a short sample function, and each would need its meaning. |
| Call `op` itself on stand-ins | It could print, count its calls, or ask `isinstance(a, np.ndarray)` and take another path. |

We run a *twin* of `op`: the same code object, with globals, closures and classes that are twins too or else missing. Instructions are only checked by name
against a list, so an unknown one loses speed and never gives a wrong proof. Stand-ins raise at any look at their data, so the one path that was
followed is the path for every value of that structure. Whatever fails, `op` is called as before, and the serial call always calls it.

Two traps: Python 3.11 ignores an exception from looking up `__eq__`, so a missing special method must be a function that raises. And a list that
a value holds twice is changed twice by an in-place `op`, so such values are not proved.

A copy that differs from the real thing takes another branch, and then the proof is wrong: 96 to 524, by layout, where the loop gave 39. Copies of classes had lost their
bases, a captured list had become a tuple, and two stand-ins for one module were unequal. Making each copy more faithful has no end, so the proof gives up in those places.
It still answers `isinstance` for a value's own class and for the standard containers, since `__add__` methods commonly ask that.

`OpPlan` is the one place that is asked about `op`. It has one table of ops known at sight, where there were two tables of bytecode and a test for stacking, and then the proof.

Seventeen ufuncs keep their bits when cut as below, in place or not, on numpy 1.26, 2.4 and 2.6. Complex `multiply` passed too, but is left out: a vector
loop and a scalar one may round it differently, and then more than a NaN's payload would be at stake.

## Ops that cannot be proved

250 partials of 400 MB on 32 workers, where the warm loop by hand takes 2.5 s and a recognised lambda 2.6 s. One or two runs each, on a machine with other load.

| How workers merge | In place, s | Under `elementwise`, s |
|---|---|---|
| Pairs, from a copy of the left operand or of its chunks | 6.1 | 5.3 to 6.0 |
| Two leaves folded privately, then four at once (f8f2645) | 8.9, in 142 partials of memory | 5.4 to 6.2 |
| Four at once | not tried | 4.2 to 4.5 |
| Eight at once | not tried | 5.7 to 6.5 |

- The copy replaced copy-on-write faults, and a second copy of the result. On 8 workers it took 128 partials from 17.3 s to 6.2 s. A worker learns from its first merge whether `op` keeps its left operand.
- Private pairs move fewer bytes, but take two of each worker's three places in the memory bound. Only about 10 of the 32 workers could then map.
- So `elementwise` merges four at once, and other ops merge pairs. Both miss the loop by hand. The last four merges run one at a time and take 0.5 to 0.8 s.

Then 256 partials of 200 MB on 16 workers, where the loop by hand takes about 1.7 s:

| Under `elementwise` | Seconds | Workers' busy seconds | Kept |
|---|---|---|---|
| Each merge is made privately and then stored | 3.6 to 3.8 | 33 | |
| It is written straight to its place (925958f) | 3.0 to 3.3 | 29 to 30 | Yes |
| A worker also holds two leaves, and stores only their value | 3.1 to 3.3 | 20 to 21 | No: no faster, and 3 to 6% over the bound |
| No pairs, and maps leave three more places for merges | 3.4 to 3.5 | not measured | No |

Pairs save a third of the work, but the limit is places and not bandwidth. They leave 24 places, a merge takes five, and on average only 6 or 7 workers were busy.
A recognised op's merge needs no place for its result, since it cannot fail and so may overwrite an operand.
At full size `elementwise` now takes 1.6 times the loop by hand, and an op in place 2.7. Sharing a merge among workers is not built, nor are private spans of four on fewer workers.

An op in place once took the node to 120 partials or more, against a bound of 104. Each worker's first merge of a job wrote to copy-on-write pages, which cannot come from the heap
that the worker had kept, and then copied the result. Now the heap is returned first, and the result is stored from those pages. Knowing beforehand that `op` works in place
would gain nothing: 4.7 to 4.9 s either way.

Merging four at once, and writing a merge straight to its place, were later deleted. They gained 1.2 to 1.3 times each, only for `elementwise` of an op with no proof, and took
159 lines across the node, the worker and the check of `fn`. So was a fast path for Counters (0.8 s against 1.2).

## Overflows

A node's add gave `inf` with no warning, and to keep exceptions, any `np.errstate(...="raise")` or warnings as errors made the whole job travel whole. The fold now reads the
processor's flags, and they ride in a byte of the partial's header. Whoever decodes the partial makes numpy raise the same flags on one element, so the warning, the exception and
the callback are numpy's own. Looking for `inf` in the result was not built: it cannot tell `fn`'s from a sum's. Only if `setup` or `fn` makes errors stricter than the caller's
do workers still do the merges.

## Tensors

A dict of torch tensors travelled whole. Under `+` a plain contiguous CPU tensor is now stored as its array. Torch computes `a + 1 * b`, which has the bits of `a + b` for real
numbers and integers, but need not for complex ones or for two different NaNs. So those stay with torch, at the cost of one pass to look for a NaN. DataArrays were left out: their
`+` aligns labels and drops attributes, by options that the user can change.

## Where two NaNs meet

Adding arrays of `nan` and `-nan` on numpy 2.4 with AVX-512, the side that survived at each element:

| dtype, length | `a + b` | `a += b` |
|---|---|---|
| float32 or float64, 1 | L | R |
| float64, 8 | LLLLLLLL | the same |
| float64, 9 | LLLLLLLLR | the same |
| complex128, 3 | RRR | the same |
| complex128, 5 | LLLLR | the same |

So a cut must leave each element in the same part of the loop. Arrays are cut at multiples of 4,096 elements, and a
shorter tail joins the run before it. One-element arrays are in place only if `op` is. This is observed, not promised by
numpy. The property tests use random NaN payloads, signed zeros, subnormals and infinities, and pass on numpy 1.26 and
2.4, and on 2.4 with AVX-512 off.

## In place inside containers

Owning an operand is not enough: `(x, x)` holds one array twice, and two adds in place would count twice. At first `add`
listed its large writes, and did them only if their targets did not overlap. But `Ownership` had come to give each mention of an array its own copy, and
`elementwise` relied on that alone. Now both do, in one walk. Comparing the two showed a hole: an object that compares by identity stays one object in a copy,
so `elementwise` added twice into `[holder, holder]`. Nothing is now overwritten inside such an object, unless it is the whole value.

`treefold.add` keeps a Counter's zero and negative counts. Counter's own `+` drops them, which makes a sum depend on
its grouping.

## A format that a node can read

A node must not unpickle, so plain arrays and containers of them are stored as a typed index, an opaque skeleton,
scalars and raw arrays. Python integers get 128-bit slots, so that `(image, count)` can be striped without overflow.

A pickled class can differ in length between processes, which would move every chunk's bounds. The skeleton therefore
gets a fixed, ample room, and the signature hashes a description of the structure instead of the pickle.

| Small value | Encode and write | Decode |
|---|---|---|
| `float` | 6 µs | 1 µs |
| 100-element array | 6 µs | 3 µs |
| `(float, array)` | 17 µs | 8 µs |
| `Counter` | 12 µs | 4 µs |

Combining one small chunk takes 3 µs.

## Formulas

An `elementwise` op that was no single ufunc travelled whole: five transfers in a row on 16 nodes, where a striped round takes about one.

| Option | Outcome |
|---|---|
| Nodes hand each chunk of a round to a worker | Not built. It covers every op, but a round would hold workers, and need their faults, guards and memory. |
| A whole round for each slice of the arrays | Not built. Pieces, merges and replicas are all keyed by a span alone. |
| Trace the op to numpy's calls, which nodes make | Chosen. Rounds, replicas and `out=` are unchanged, since the formula is only an operation's name. |

The text rides in the name, because a new field would change the index of every stored partial. What the trace refuses, it refuses to keep the bits:

- numpy reuses a temporary of 256 KiB, and for that turns `x + temporary` into `temporary += x`, which keeps the other of two NaNs. A chunk of `float64` has just that size, and a tracer cannot tell a temporary from a named value.
- `exp`, `log` and the like differ between builds, and a node's numpy need not be its workers'.
- Nodes skip what is zero in both operands, and `out=` computes zeros beside a box. So two zeros must give 0 with no flag.

A formula is not known to be associative, so it does not excuse the trial. Values that the trial takes, small ones and those of all zeros stay with workers.
Overlapping a whole partial's transfer with its storing and loading was not tried.

`benchmarks.main_job --elementwise`, with 8 MB on 8 nodes at 100 Mbit/s, where one transfer takes 0.64 s: the reduction took 0.72 to 0.77 s for 2.70 to 2.72, and the overhead 1.67 s for 3.66.
On a machine that was far too busy, the reduction took 1.5 to 4.2 s for 3.3 to 3.7.
