# Results that grow

## Problem

Gathering 5,000 arrays of 400 KB into a list took 19 s on two nodes of four workers, 14 times the serial loop, and 6.4 GB of a node's memory
for a 2 GB result. Every merge copied both operands into new shared memory. The last merges are the largest, and run one at a time.

## Options

- **Join two lists' pickles in a worker.** We had this. It spared the pickling, and still copied every byte at every level.
- **Merge in workers, and store unchanged arrays as references to the operands.** Not built. It would serve any `op`, but a part of an operand
  would keep all of it alive, small objects would still be pickled at every level, and half of the bytes would cross the network at each.
- **Leave the merge undone.** The node gives two siblings one name and moves nothing. Pieces go straight to the caller, which applies `op` in
  the tree's order. A worker can do the same, so a joined value may meet any other. This is what we chose.

The caller runs only ops that we know to be cheap and to run no code of the user's, other than a leaf's `+` under `treefold.add`.

## When to leave a merge undone

Lists always grow. Dicts grow only while their keys differ: with `{i % 1000: array}`, undone merges would keep an array for every item.

- Trusting the first merges fails on just that example, whose keys recur only later.
- Ranges of keys fail on names such as `"shot 10"`, and on shuffled items.
- Counting shared keys fails on `{"image": large, i: small}`.

So each stored partial names 32 of its leaves, drawn by a hash of their keys and in proportion to their size (priority sampling). Two such samples estimate
the bytes that a merge would save, and give the sample of the union. Merges stay undone while the savings that were passed up are under 1/32 of the value.
At 1/8, word counts whose top merges save a tenth took 4.8 to 5.2 s, against 3.5 s with no joins: the overlap showed late, and one worker then had all the
undone merges to do. At 1/32 they take 3.5 to 3.8 s. A wrong estimate costs time or memory, and never changes the answer.

## Figures

Seconds for the whole call on two local nodes of four workers, one run before and two to five after, on a machine with other load:

| Partials | Result | Before | After | Serial |
|---|---|---|---|---|
| 5,000 lists of one array | 2 GB | 19.3 | 1.1-4.1 | 1.1-1.4 |
| 5,000 dicts of one array, `treefold.add` | 2 GB | 20.6 | 0.9-2.5 | 1.2-1.5 |
| 5,000 dicts of 1,000 floats | 70 MB | 8.0 | 2.4-2.6 | 1.8-3.0 |
| 2,000 rows, `np.concatenate` | 800 MB | 7.8 | 0.6-2.3 | 1.7-7.2 |

These are first calls on a virtual machine, and most of their time is the host's, in providing new pages. In warm memory, 2 GB take 0.3 to 0.7 s.
